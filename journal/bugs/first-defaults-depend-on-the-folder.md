# First defaults depend on the folder

The test run of the fixes for disks **found** two faults of keeping a column's first default in `.applied`.

**A stopped peer was locked out.** A column was added, and then made `NOT NULL` with a default, while a laptop was stopped. The laptop refused to start, since it tested the first default, NULL, against today's `NOT NULL`.
It now refuses only if the column has no default today either. Its old rows are then held as `not_null`, as at a peer that has followed both changes. Test: `DefaultsTest.aPeerThatMissedAColumnAndThenItsNotNullStillStarts`.

**Open: a bundle that skips a definition has another first default** than the main folder. If its peer recovers on a new bundle, its old rows change. The cure would keep first defaults with the log, so that they come back with the deposits. It has not been tried, and has no test.
