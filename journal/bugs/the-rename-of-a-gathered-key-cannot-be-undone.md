# The rename of a gathered key cannot be undone (open)

**Found by.** A tester of the fixes.

**Symptom.** South renames a course that north's flat exam has brought. The undo is refused as `foreign_key`, also at d496f29. Renaming it back was not tried.

**Cause.** A guess: north has taken the new code, and gives the old course again only once it has the undo.

**Fix.** None has been tried.

**Test.** `4-a-renamed-key-of-a-gathered-course-is-undone`, a known gap.
