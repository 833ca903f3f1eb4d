# The undo of one row took back a fill in another table

**Found by.** The test run of the clients.

**Symptom.** One transaction corrected student 7 and gave a course the id 7. Undoing it in the student's row made the course a placeholder again.

**Cause.** A fill was chosen by its value alone.

**Fix.** A fill belongs to the row that is spelt with its placeholder, in a key column that is no foreign key.

**Test.** `4-the-undo-of-one-row-leaves-another-tables-fill`.
