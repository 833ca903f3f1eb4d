# After a lost disk, transactions waited for a connected peer

**Found by** `faults --virtual --offices`, once its checkers were [stricter](../what-a-wait-may-be.md).

**How it showed.** A campus held thirty transactions, naming its neighbour, for as long as some other campus was away.

**Cause.** A repair takes over the messages that had passed through the lost disk. Their late answers were spread under their own waves, while their notices stood under the repair.

**Fix.** Such an answer is also spread under each repair that names its message. Two more seeds had answers that were not spread: one whose notice came after its patience had ended (2182), and one that had gone into a repair (3027, tangled).

**Test.** `TransactionsInRepairsTest.aWaitEndsWithItsCauseAlthoughTheWayToTheRepairsOriginIsCut`.
