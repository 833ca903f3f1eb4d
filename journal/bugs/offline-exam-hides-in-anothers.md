# An offline exam became one with another student's

- **Found by** a tester who had not written the code.
- **How it showed.** An exam that was entered for Bob showed as Ada's, if she had his number back and an exam in that course.
- **Cause.** `PassedKeys` asked only the first insert of a merged row whom it was for.
- **Fix.** It asks each, and the one that was for somebody else is held.
- **Test.** `4-an-offline-exam-stays-with-its-student-when-new-numbers-are-undone`
