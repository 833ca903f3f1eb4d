# A remark landed on the next owner of a number

**Found by** a tester who had not written the code.

**How it showed.** A remark on a renumbered student's exam also showed on that of the student who got her old number.

**Cause.** The exam's ghost under the old number counted as a part of whichever exam that number led to.

**Fix.** `Succession.isSameRow` leaves out a ghost that has moved on.

**Test.** `lab/histories/a-remark-stays-with-its-exam-when-a-number-passes-on.history`
