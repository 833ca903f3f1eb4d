# A lost disk refused a laptop's accepted exams

**Found by** a tester who had not written the code. After a change of ranks, a campus recovered without a transaction that it had shown. A late edit could do the same with no fault.

**Cause.** Verdicts were derived from the past as it reads today, in which the student had never been selected.

**Fix.** They are in the campus's log. See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `AcceptedEditsTest.notNewRanks` and `notALateEditByWhichItsStudentNeverWasSelected`.
