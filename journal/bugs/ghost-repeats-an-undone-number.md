# An undone number came back to an exam in a triangle with ids

- **Found by** `one-database`.
- **How it showed.** The exam showed under another student, or the chase was stopped.
- **Cause.** Its ghost under the undone number sent that number as a cascade. Only a ghost with own corrections fell silent when its row had gone back.
- **Fix.** Each does.
- **Test.** `a-passed-number-is-undone-in-a-triangle-with-ids`, `an-undone-number-comes-to-rest-beside-exam-ids`
