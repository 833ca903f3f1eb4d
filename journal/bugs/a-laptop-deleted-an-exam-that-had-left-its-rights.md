# A laptop deleted an exam that had been moved out of its rights

**Found by** `crosswalk-lab rights`, seed 399.

**How it showed.** A laptop that is limited to students of law entered an exam, and its campus gave that to a student of medicine. The laptop could still delete it.

**Cause.** No mapping takes such a move to the laptop, so it goes on showing the exam where it had entered it. The campus's word that a row has left the rights was only given for references outside the key, and under the new key, which the laptop does not know.

**Fix.** The campus says so under the key that the laptop still gives (`UnmetRights.announceMoves`).

**Test.** `FacultyTest.aLaptopCannotDeleteItsExamOnceAnotherHasMovedThatOutOfItsRights`.
