# A course showed the title that a held transaction had given it

**Found by** `EditsBesideHoldsTest`, which had to allow it.

**How it showed.** A held sheet also renamed a course that had no exam yet. Its first exam brought the course, with that title.

**Cause.** A counted claim was hidden only if the held transaction had brought a match of it.

**Fix.** It is hidden if it has any value of a held transaction, and its exams are then held for their course. That costs one index entry for each new counted claim.

**Test.** `EditsBesideHoldsTest`, now without that allowance.
