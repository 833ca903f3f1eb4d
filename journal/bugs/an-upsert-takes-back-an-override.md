# An upsert takes back an override (open)

**Found by** the test run of fixes, on real peers. d496f29 is right, and bisection names 5ced1dee.

**How it shows.** South overrides the faculty that a join gives an exam. North regrades that exam with an upsert, which repeats its student. The old faculty is back, and nothing is listed.

**Cause, as read.** Probably a marker spares a value that has a contributor later than itself, and the repeated student is one.

**Fix.** None has been tried.

**Test.** `4-an-upserted-grade-takes-back-no-override`, a known gap.
