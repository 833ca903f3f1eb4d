# A restored peer committed a repeated request twice, in silence

**Found by.** The test run of the API

**How it showed.** The id got a second transaction, and later its first answer again. With a generated key there were two exams.

**Cause.** A restored peer takes edits before it has its log back, and the returning page overwrote the id's record unnoticed.

**Tried.** Refusing ids until a neighbour is met would stop a restored laptop, since the commands send one with each edit. Undoing the second
transaction unasked would take back acknowledged rows that later edits may refer to.

**Fix.** The id keeps its earliest answer, and the status names both transactions. The second commit itself remains: a peer that must take edits
offline cannot tell a repeat from a new request. It happens only if no neighbour is there [for the first four seconds](a-snapshot-passed-for-its-disk.md).

**Test.** `NewLifeTest.aRequestThatAnOldCopyCommitsAgainIsReportedAndKeepsItsFirstAnswer`
