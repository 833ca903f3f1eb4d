# A tidied visitor came back with a new number

**Found by** a tester who had not written the code.

**How it showed.** With the mappings of the manual for PostgreSQL, south deleted a visitor. Home corrected her number, and she showed at south again.

**Cause.** A delete followed its row only in a table that each peer writes by one head, since two heads can make two rows of one insert. The mapping of exams names the student too.

**Fix.** It also follows if just one row of that insert came as the hidden one went.

**Test.** `4-a-tidied-visitor-with-an-exam-stays-hidden-under-a-new-number`
