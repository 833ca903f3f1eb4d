# Two exams became one when a number passed on in a triangle

- **Found by** `one-database`.
- **How it showed.** Two students' exams merged at a campus with exam ids, or the chase was stopped.
- **Cause.** A copy on a longer route still had the old name. A row counted as leaving only if its own end said so, and that of a row with a corrected key does not.
- **Fix.** It also counts as leaving once it has come under another name (`Directory.hasComeElsewhere`).
- **Test.** `a-third-campus-passes-a-number-on-above-a-moved-exam`, `a-number-passes-on-in-a-triangle-above-two-campuses-exams`
