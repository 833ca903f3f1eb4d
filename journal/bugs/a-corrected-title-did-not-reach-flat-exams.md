# A corrected title did not reach flat exams at home

**Found by.** A test run that compared two builds on random histories. d496f29 has it too.

**Symptom.** South has surrogate ids for north's courses, and corrects a title or a code. North kept the old one, and `arrived` said that it shows the new.

**Cause.** The way back keeps nothing of the course's key, so the course counted as a look-up table. Its title then had the stamp of the cell that asks for it, which is north's own insert, and lost the tie.

**Fix.** Where a mapping invents the ids of the table that is asked, the looked-up cell is a further input that may carry the value, once it has been changed (`Carriers.Role.ANSWER`).

| option | outcome |
|---|---|
| Take the course for a parent, in `Inputs.isParent` | On paper: the exam's reference would no longer carry, so a moved exam would take its old title along and rename its new course |
| Let any changed look-up carry | On paper: a new scale would date every grade, and beat corrections |
| Let it carry whoever asks | Two carriers made the reference look like a filtered column, and a moved student vanished once her programme got an id. With that mended, the old programme, which passes as a loser, would on paper call her back with a new code. So it counts only when an invented id asks |

A row that moves into a course restates its code. That is no correction, so a restated `UNIQUE` cell never carries.

**Cost.** The rules of such mappings have more cells, and are sent again after the upgrade.

**Tests.** `4-a-corrected-title-reaches-flat-exams-at-home`, `4-a-corrected-title-stays-in-flat-exams-at-home`, `4-a-corrected-code-reaches-flat-exams-at-home`, `4-an-own-courses-new-title-reaches-flat-exams`.
