# Damage to the last write passed for a power cut

**Found by** reading the design of the batch log. If the last synced batch was damaged and the power was cut, the store opened without it and said nothing.

**Invariant.** A store that lacks a batch which was synced is refused.

**Cause.** Only a later record or the mark says that a batch was synced. The last has no later record, and the mark was never synced.

**Fix.** The mark is synced after the log, and before anything is answered.

**Rejected.** One sync cannot do: a mark that goes with the batch can reach the disk first, and a plain power cut would then look like damage. A closing record in the segment would share a sector with the batch that it vouches for.

**Cost.** A second `fdatasync` for each turn that syncs. On a crowded machine, a loop that only wrote 1,000 bytes and synced took a median of 182 µs without it and 321 µs with it, and 1.2 and 2.5 ms at the 90th percentile (500 times each). The benchmark was not run again.

**Test.** `BatchLogTest.damageToTheLastSyncedRecordShowsAfterAPowerCut`. Its predecessor deleted the mark, which a power cut can no longer do. This one takes the mark back unless the JVM's flight recorder has seen it synced after the log.
