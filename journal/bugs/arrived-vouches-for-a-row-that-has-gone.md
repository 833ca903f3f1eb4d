# `arrived` vouches for values that have gone, and waits for one that changes nothing (open)

**Found by** the test runs of the core (the last two rows) and of clients.

**Invariant.** `arrived` exits with 0 only if the transaction's effects show wherever they should, and does so once they do.

| symptom | cause | what was tried |
|---|---|---|
| It vouches for a grade that the host has replaced, or a row of a key alone that it has deleted | `Loss` passes over what is overridden | That is a loss if another origin did it, unless the same value shows |
| After a row's sixth change, the receipt and `why` miss its delete | The marker is archived, and explanations read the record alone | A row that does not show is explained with its archive if that has a cut |
| It does not say that the origin keeps a deleted row, if the transaction also changed something there | The note is only for registries that get nothing | The note also for those that show the transaction |
| A cleared grade is "still to come" for ever where it had been replaced | `unaffected` after a sender is taken to need another transaction | It is final once the link is empty, and the peer is idle. One that is never idle still waited |
| A peer behind a relay "shows" a row that the relay has deleted | Any row that the transaction has touched counts | One that a third peer has taken away since does not |
| An offline regrade "shows" although its exam was deleted, or entered anew | Such a correction has no fate, since it needs no listing | The receipt at the row's origin says that it has lost |

**Why that is not in.** Together the changes passed the tests below, but failed `TakenBackTest.oneThatALaterEditHasReplacedHasArrived`. That takes a correction which home later clears to have arrived, where the first row calls it lost.
The two have to agree on when a later edit is a loss, and that was not settled.

**Wrong guess.** The last row was first taken for no bug, since such a correction needs no listing. A second reader pointed out that this does not excuse the receipt.

**Tests.** Those that are expected to fail in `ReceiptsTest`, `ReceiptsOfDeletesTest` and `ReceiptsOfLaptopsTest`.
