# One exam was held where two campuses share courses

**Found by** a tester who had not written the code.

**How it showed.** Both got the course from an office, and held it as `unique` for good.

**Cause.** Each campus found the two ids to be one, and stopped saying so when the other told it the same.

**Fix.** `Directory.findHolder` keeps a finding that a neighbour only repeats.

**Test.** `scenarios/3-two-campuses-that-share-their-courses-get-one-from-an-office.scenario`
