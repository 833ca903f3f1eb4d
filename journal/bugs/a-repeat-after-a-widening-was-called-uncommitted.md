# A repeat after a widening was called uncommitted

**Found by** a tester who had not written the code.

**Seen.** A request was repeated after `INTEGER` had become `DECIMAL`. The answer was "These were not committed; send them with a new id".

**Cause.** The stored hash is of values as they were fitted to their columns.

**Fix.** A hash that differs is tried with the columns of each earlier definition. Hashing numbers without their type would not have helped the hashes that are stored, nor a 6.25 that was first rounded.

**Test.** `ClientsAfterAChangeTest.aRepeatGetsItsFirstAnswerAfterColumnsWereWidened`.
