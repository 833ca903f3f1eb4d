# A student who replaced another in one transaction got her unseen exams

- **Found by** a tester who had not written the code.
- **How it showed.** An exam that a host had entered for Ada showed as Cy's.
- **Cause.** A delete and an insert in one transaction counted as one student.
- **Fix.** The values decide, as they do for two transactions. The exams that the transaction has seen and kept are pinned to the new row. Transactions of format 13 or earlier keep their meaning, since they have pinned nothing.
- **Test.** `4-an-unseen-exam-does-not-pass-to-who-replaces-its-student-at-once`
