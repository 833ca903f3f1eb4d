# A merged duplicate's exam vanished beside a campus with ids

**Found by** a tester who had not written the code.

**How it showed.** One transaction moved another campus's exam from a duplicate, deleted that, and gave its number to the student. The exam's author held this, and the others lost the exam. add9c172 got it right.

**Cause.** The exam ends under the number that it had, so its author is told of no move, and loses its student.

**Fix.** [Such a move is logged](an-exam-that-was-given-to-the-next-owner-of-its-number-was-held.md).

**Test.** `4-a-merged-duplicates-exam-stays-beside-a-campus-with-ids`.
