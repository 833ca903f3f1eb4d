# A transaction was refused if a row passed through a key that another then got

- **Found by** a tester who had not written the code.
- **How it showed.** The answer was `would_not_show`.
- **Cause.** A test for a replaced placeholder also ran for real keys.
- **Fix.** It runs only for placeholders.
- **Test.** `a-new-student-takes-a-number-that-another-has-passed-through`
