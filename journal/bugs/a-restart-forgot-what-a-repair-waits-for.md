# A restart forgot what a repair waits for

**Found by** reading the code. It has not been seen on peers.

**How it showed.** What a relay passes on of a repair names the open waves that it must wait for. After a restart amid that work, the rest named none.

**Cause.** `RepairNeeds` was only in the heap.

**Fix.** It is stored, as one record for each peer that has had a repair.

**Test.** `RepairNeedsTest`, which tests the record alone.
