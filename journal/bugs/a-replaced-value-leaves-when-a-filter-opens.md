# A replaced value is sent when a filter opens (open)

**Found by** the test run of guards.

**Seen.** One peer replaced another's note, and the row entered a filter later. The target got both notes, and `why` printed the one that had lost.

**Cause.** A value that loses to another origin's is still there, and travels on.

**Why it stays.** Each peer ranks for itself. If the target ranks the first origin higher, or distrusts the second, the loser is the value that it must show. So must any peer behind it, and
so must all of them once the winner is undone. Keeping it back would leave such a peer without an entered value. It is sent only in a row and a column that the mapping selects.

**Test.** `UnselectedValuesTest.alsoIfAnotherPeerHadReplacedIt`, expected to fail.
