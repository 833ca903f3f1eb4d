# A corrected parent's value left home with a child

**Found by** the test run of the fixes of row identity, and by the properties, in two shapes each.

**How it showed.** South has a student's name in each result, and corrects it in one. North deleted that exam, and its student had the old name again.
The other way round, north corrected a course that south had entered, and tidied its copy away. South was back at the old title. Nothing was listed.

**Cause.** Such a patch crosses from a child to its parent or the reverse. The receiver cannot tell whether it is stale, so the sender sent it only while the child lasted.

**Fix.** On a cycle the patch is also sent in a form that the receiver can judge (`plan.PatchRules`).

- From a child it goes with its own origin row. It counts in a parent that was entered before it, and is stale in one that is only gathered, where it should go with the child.
- From a parent it is logged with the children that it has then (`log.RecalledRelatives`), and becomes a patch of each.

**What failed.**

- Reading the parent's key from the child as it is now let a stale patch rename the next student's faculty. The key is logged with that very patch.
- Testing that key took the correction away when the student moved, or when her number was used again. It is tested only where it names an invented id, since a `UNIQUE` value can pass to another row.
- An edit of the next row under the key spared the old patch, but not its echo, whose marker cut the patch as well.

**Not built.** Keeping a tombstone when a child is deleted would log nothing for most patches, but does not help when an enrolment ends.

**Cost.** A patch of a parent logs an entry or two for each derived child, up to 1,000 children. The peer logs the others by itself.

**Tests.** `4-a-corrected-name-outlasts-the-exam-that-it-was-typed-in`, `4-a-corrected-faculty-outlasts-the-student-that-it-was-typed-in`, `4-a-corrected-faculty-stays-when-its-author-tidies-up`,
`4-a-corrected-title-stays-when-its-author-tidies-up`, `4-a-corrected-parent-stays-at-home-when-the-enrolment-ends`.
