# A corrected title does not reach flat exams at home (open)

**Found by.** A tester who compared two builds on random histories. d496f29 has it too.

**Symptom.** South has surrogate ids for north's courses, and corrects a title. North keeps the old one, and `arrived` says that it shows the new.

**Cause, as read.** `Inputs.isParent` takes the course for a look-up table. The title then has the stamp of the cell that asks for it, which is north's own insert, and loses the tie. No fix was tried.

**Test.** `4-a-corrected-title-reaches-flat-exams-at-home`.
