# A code that passed on mixed two exams

**Found by** `one-database`.

**How it showed.** In a triangle, an exam ended with the grade of the one that took its course's old code.

**Cause.** Its copy by the longer route still had the old name, so the two were one for some rounds, and exchanged their values.

**Fix.** `Directory.onlyPass` keeps a row that is leaving a name apart.

**Test.** `lab/histories/a-code-that-passes-on-in-a-triangle-mixes-no-exams.history`
