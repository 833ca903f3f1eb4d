# Exams by address are held beside a roll (open)

**Found by** the test run of operations, on real peers. d496f29 is right, so the cure for [merged rows](a-clash-of-unique-values-merged-two-rows.md) has caused it.

**How it shows.** A table has two `UNIQUE` columns. A mapping that gives only the second no longer makes its rows one, once any other mapping gives both. Its sheet is held as `unique`, and exams that had shown leave at the upgrade.
The test run saw the same hold after an upgrade where such a number had been corrected on d496f29.

**Cause, as read.** `Identities.isSecondary` decides for the whole table, also for heads that give that rule alone. The cure stays, since a hold is listed and the merged rows were not.

**Fix.** None has been tried.

**Test.** `3-exams-by-address-have-one-person-beside-a-roll`, a known gap. The corrected number has none.
