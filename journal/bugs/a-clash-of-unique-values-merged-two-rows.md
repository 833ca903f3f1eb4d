# A clash of UNIQUE values merged two rows

**Found by** the test run of a registrar's term, in four ways, and by the test run of clients in a fifth. Each time two students or courses became one, a grade went to the wrong one or vanished, and nothing was held.

**Invariant.** Two placeholders are the same only where the mappings and keys imply it.

**Cause.** Every `UNIQUE` rule of a table was taken to identify every key column that can hold a placeholder, and a local edit was let through a clash whenever placeholders were all that the two keys differed in.

| way | state |
|---|---|
| Two exams clash on a script number, and their courses merge | Mended. A part of a key that refers to another row is identified by nothing in the referring table (`Identifier.mayIdentify`) |
| A registrar gives a student a locker that another has | Mended. The edit is a 409 if another `UNIQUE` rule tells the two rows apart |
| Two students arrive with one address | Mended. One rule says who a row is (`Identities`). For the name that another gives, rows only bid, and the earliest has it alone |
| A change of address gives a student another placeholder, and loses her filled id | Mended. Fills and foreign keys are logged with the placeholder that the row came with (`Spellings`). The same happened to a course whose code was changed, wherever a laptop's rule named it too, and to a sitting whose person's id was corrected, as a test run of operations found |
| A course is given the code that another has just given up | Mended. It bids for that name, and the renamed row vetoes that |
| A new course with a real id takes such a code | Mended if the renamed one has an id, which now keeps its fill. If it has none both show, but the binding is held, and the mappings take them for one. That is **open**: every real id would have to bid, which adds a verdict to each row of such a table |

**Wrong guess.** That leaving out the identifier was enough for the exams. A local insert then passed the same check, and pushed the other origin's exam into a hold. The check now asks `Identifier` too.

**Weighed, and not built.** Dropping the other rules' names would be simpler than bids. But the placeholder that shows is the lowest of a row's names, and stored fills and children are spelt with it, also at peers downstream, so an upgrade would orphan about half of them.
Logging those bindings at the upgrade would commit in the user's name, and fail for a peer that loses its disk before. A hold alone would leave the two rows one for the mappings, which do not look at holds.

**Cost.** A row with a real id no longer takes a placeholder's place by a second rule alone; that clash is held. Where the address is declared before the number, the address says who a student is. Fills that were logged under an address's name before still go with that address.
Each row has a bid and a verdict for each further rule. A row can no longer be merged into another by typing one of its `UNIQUE` values while a second one differs.

**Tests.** The scenarios `3-exams-that-clash-merge-no-courses`, `3-a-taken-locker-merges-no-students`, `3-a-shared-address-*`, `3-a-new-address-*`, `3-a-freed-code-merges-no-courses`, `3-swapped-codes-merge-no-courses`, `3-a-corrected-parent-id-leaves-its-children-theirs`, `3-a-new-course-under-a-freed-code-replaces-no-course` and `3-a-laptops-old-fill-yields-to-its-own-course`.
Known gaps: `3-a-new-course-under-a-freed-code-is-not-held` and `3-a-shared-address-that-is-declared-first-merges-no-students`.
