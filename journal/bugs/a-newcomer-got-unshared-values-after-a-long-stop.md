# A newcomer got unshared values after a long stop

**Found by** `RandomAdministrationTest`, once it could make the peer's stream too old (`-Dattach.longStops=true`). It had never done so, and 6 of the first 16 seeds failed.

| what showed | cause | fix |
|---|---|---|
| A student was deleted and another entered under her number. In the other database he had her unshared columns and children (seed 6010) | Their ids differed, so the comparison paired them by name | A pair under two keys is parted if the history has the end of the first and does not lead to the second. So are their children |
| A waiting edit of a renumbered student was listed as orphaned (6003, 6008, 6009) | The peer did not know her by her former values | If her key has had no other row, the edit is sent again with her present values |
| A row took a deleted one's key in one transaction, and her unshared columns along to its next (6024) | The history showed an update | `PastMoves` asks for replacements |
| After a reload with other ids, a row's unshared columns were set aside (6012) | Her new key had never had a value that was changed since | A commit of the database's own under that key shows that it is the same row |

A table counted as having something to lose only if it had unshared columns. Unshared children now count too.

Each of these mends one more guess. [An identity beside each row](../what-no-comparison-can-know.md#keeping-the-stream-and-the-peers-id-beside-each-row) would end them all.

**Test.** `AttachedAfterLongStopTest`. The last has only its seed.
