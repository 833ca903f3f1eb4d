# `arrived` waited for a refused transaction

**Found by** a tester who had not written the code. Once the laptop had deleted a refused row, its campus was "still to get" the insert.

**Cause.** A receipt knew only the refusals that are listed.

**Fix.** It asks for the verdict.

**Test.** `RefusedDeleteTest.itsReceiptSaysSoAfterItHasLeftTheList`.
