# A clash of UNIQUE values merged two rows

**Found by** the tester of a registrar's term, in four ways, and by the tester of clients in a fifth. Each time two students or courses became one, a grade went to the wrong one or vanished, and nothing was held.

**Invariant.** Two placeholders are the same only where the mappings and keys imply it.

**Cause.** Every `UNIQUE` rule of a table was taken to identify every key column that can hold a placeholder, and a local edit was let through a clash whenever placeholders were all that the two keys differed in.

| way | state |
|---|---|
| Two exams clash on a script number, and their courses merge | Mended. A part of a key that refers to another row is identified by nothing in the referring table (`Identifier.mayIdentify`) |
| A registrar gives a student a locker that another has | Mended. The edit is a 409 if another `UNIQUE` rule tells the two rows apart |
| Two students arrive with one address | **Open** |
| A change of address gives a student another placeholder, and loses her filled id | **Open** |
| A course is given the code that another has just given up | **Open** |

**Wrong guess.** That leaving out the identifier was enough for the exams. A local insert then passed the same check, and pushed the other origin's exam into a hold. The check now asks `Identifier` too.

**Weighed, and not built.** Letting only the rule by which a mapping names an id identify it would end the two ways with addresses. But the placeholder that shows today is the lower of the two rules' names, and stored fills are spelt with it, so the upgrade would orphan about half of them.
It would also stop a row with a real id from taking a placeholder's place by the other rule.

**Cost.** A row can no longer be merged into another by typing one of its `UNIQUE` values while a second one differs.

**Tests.** The scenarios `3-exams-that-clash-merge-no-courses` and `3-a-taken-locker-merges-no-students`. Known gaps: `3-a-shared-address-merges-no-students`, `3-a-new-address-keeps-a-filled-id` and `3-a-freed-code-merges-no-courses`.
