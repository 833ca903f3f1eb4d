# A new number stopped at a relay whose exams have ids

**Found by** `one-database`.

**How it showed.** The exam's author held the new number for good.

**Cause.** The returned number had the route of the reference that chose its student, and so counted as an echo on the way to the exam's author.

**Fix.** A returned name has only its own route.

**Test.** The history `a-new-number-passes-two-campuses-whose-exams-have-ids`.
