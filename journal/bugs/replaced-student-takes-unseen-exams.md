# A student who replaced another in one transaction got her unseen exams

- **Found by** a tester who had not written the code.
- **How it showed.** An exam that a host had entered for Ada showed as Cy's.
- **Cause.** A delete and an insert in one transaction counted as one student.
- **Fix.** The values decide, as they do for two transactions. One that keeps her exams, or gives her number to a duplicate, still passes them on, as do all of format 13 or earlier. Pinning the kept exams failed: peers further on did not hear of it, and held the transaction.
- **Test.** `4-an-unseen-exam-does-not-pass-to-who-replaces-its-student-at-once`
