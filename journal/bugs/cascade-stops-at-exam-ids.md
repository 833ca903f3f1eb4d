# A new number did not pass a campus with exam ids on a ring

- **Found by** `one-database`.
- **How it showed.** The exam's author held it. After a swap, two exams changed places.
- **Cause.** Only a corrected key was passed on as such, and not a corrected name.
- **Fix.** Both go the same way (`News.asCorrectedKey`).
- **Test.** `a-new-code-passes-*-on-a-ring`, `a-swap-passes-a-campus-with-exam-ids-on-a-ring`
