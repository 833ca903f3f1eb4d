# The later of two grades in one transaction was lost

**Found by** the simulator, once its check of own edits no longer left out keys with placeholders, moved keys, cascades and mappings within a peer. Two of the tests' own seeds had it.

**Seen.** One transaction entered a grade under a student's placeholder, gave her a real id, and entered another grade under that. It was acknowledged, and the first grade showed for good.

**Cause.** The two rows merge only when the transaction runs. Both values then have one stamp, so their order as values decides.

**Fix.** Such a transaction is refused as `duplicate_key`, whichever value would win (`Rehearsal`). Letting the later edit win would need the order of edits in every fact.

**Cost.** The client has to send the id first, or use one key for the row.

**Test.** The scenario `3-one-transaction-gives-no-cell-two-values`.
