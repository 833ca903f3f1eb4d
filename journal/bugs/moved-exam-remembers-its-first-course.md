# A moved exam was held for the course that it had left

- **Found by** `one-database`.
- **How it showed.** A peer beyond held the move, if the first course had once had the new one's code.
- **Cause.** Copies kept the note of the first parents, and did not know that the reference had been edited.
- **Fix.** The note is not sent once a reference has been edited.
- **Test.** `a-moved-exam-forgets-the-course-that-it-was-entered-for`
