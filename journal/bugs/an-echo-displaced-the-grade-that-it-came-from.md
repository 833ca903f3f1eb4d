# An echo displaced the grade that it came from

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** On a ring, a ranked peer cleared its grade. Home then showed its first grade in place of a third peer's later one.

**Cause.** A parent left out the support that brought that grade, as a repetition of home's echo. So it stopped sending it home, the echo ended, and so on until the chase was stopped.

**Fix.** A value is no repetition of its copy (`Seniority`).

**Test.** `4-a-cleared-ranked-grade-uncovers-its-rival-round-a-ring`.
