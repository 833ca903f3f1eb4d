# `arrived` vouches for a value whose row has gone (open)

**Found by.** The tester of the core.

**Symptom.** A laptop's offline regrade meets an exam that was deleted and entered anew, or a relay has deleted the row. `arrived` says that it shows.

**Cause.** `Loss` knows a value that is orphaned, beaten, or hidden by a delete at that very peer.

**Fix.** None has been tried. It was first taken for no bug, since such a correction needs no listing. A second reader pointed out that this does not excuse the receipt.

**Test.** `ReceiptsOfDeletesTest`, expected to fail, for the relay.
