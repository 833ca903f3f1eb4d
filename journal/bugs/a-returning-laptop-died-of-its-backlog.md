# A returning laptop died of its backlog

**Found by** the test run of large loads. A campus entered 700,000 exams in sheets of 1,000 while its laptop was offline. The laptop then ran out of memory, and again after each restart.

**Invariant.** What a peer has in its heap at once does not grow with what it has to show.

**Cause.** A laptop hears nothing of the board until its whole backlog is sent. All of it was then due at once, and one admission.

**Fix.** `EarlierMarks` lets it show the backlog as it comes, in steps of whole transactions. Where the marks have stood still, `PiecewiseStep` makes the one step without the heap. [The journal](../steps-of-any-size.md) has the options.

**Cost.** A laptop's messages leave oldest first, and no longer by turns of their origins. Its campus stores the marks once for each 2,000 rows.

**Test.** `BoundedPagesTest.aReturningLaptopTakesItsBacklogInPieces`, and `LargeStepsTest` for two origins, and for a backlog that has waited for a peer.
