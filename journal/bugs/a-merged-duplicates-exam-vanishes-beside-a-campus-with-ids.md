# Open: a merged duplicate's exam vanishes beside a campus with ids

**Found by** a tester who had not written the code.

**How it showed.** One transaction moved another campus's exam from a duplicate, deleted that, and gave its number to the student. The exam's author held this, and the others lost the exam. add9c172 got it right.

**Cause.** The exam ends under the number that it had, so its author is told of no move, and loses its student.

**Fix.** None yet.

**Test.** None yet.
