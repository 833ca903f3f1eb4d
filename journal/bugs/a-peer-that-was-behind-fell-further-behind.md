# A peer that was behind fell further behind

**Found by** the audit with 300 peers, which stayed busy on all cores long after its load had ended, even with no fault. The test run of the core then sampled the stacks: 24 of 25 busy engines were in `Board.stabilise`.

**Invariant.** Finding the stable marks costs no more for a peer that is behind than the news that it has had.

**Cause.** A mark may advance only with those of all that it relies on, so the marks are a fixpoint. Each lap read the notices of every origin that it reached from the start, most of them from the store. A chain of reliances
lowers one limit a lap, so the cost was the square of the backlog, and it was paid again for each origin that was behind.

| option | why not, or why |
|---|---|
| Mark less often | Tried in that run. The network stayed stuck |
| Remember on what each origin is stuck, and look again when that moves | Under load it moves all the time, and each look reads the backlog again. On paper |
| Resume the search where it stopped | One search for each origin, so 300 readings of the same notices. On paper |
| **Keep, for each pair of origins, only the reliances that ask for more than the earlier ones** | A limit is then one look-up for each pair, and one fixpoint serves all origins |

**Fix.** `MarkLimits` keeps those pairs in the heap, and `Marking` asks once a round.

**Cost.** At worst one tree entry in the heap for each reliance that is not stable.

**Test.** `BoardTest.aPeerThatIsBehindDoesNotReadItsBacklogAgainToFindItsMarks`. This is one cause of the stall of 300 peers, and is not shown to be the only one.
