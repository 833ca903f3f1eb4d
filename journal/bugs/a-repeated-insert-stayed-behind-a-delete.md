# An insert that repeated a gathered row stayed behind a delete

**Found by** the test run of plain use.

**How it showed.** North deleted a result that it gathers from south's attempts. A resit with the same grade never arrived. Likewise a new exam in a course that the host had deleted was held for want of it.

**Cause.** All rows of a run give one fact, and a marker cuts by the fact's source.

| option | |
|---|---|
| Date each insert by itself | A course's row grows with its exams, and a batch of 100 did not settle in a minute. Measured before |
| Spare what is born after the marker | A regrade of a joined cell or a binding would bring the row back. On paper |
| **Each derivation that gathers an existence names the insert that it is made from, and the marker spares the later ones** | Taken |

**Fix.** Those derivations are kept with their exams and are cut one by one, so the fact stays one and the course's row stays small. Only markers that are logged from now on spare anything (`OriginRow.GATHERED`).

**Cost.** A stamp in each such derivation, mostly one byte.

**Still open.** A peer that only has a copy of the gathered row hears of no insert that changes nothing, so its own delete stays in force: `4-a-resit-with-the-same-grade-arrives-behind-a-relay`.

**Tests.** `4-a-resit-with-the-same-grade-arrives` and `4-a-new-exam-brings-back-its-deleted-course`.
