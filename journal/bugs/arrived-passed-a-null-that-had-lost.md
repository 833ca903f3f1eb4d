# `arrived` passed a NULL that had lost

**Found by** a tester who had not written the code.

**How it showed.** North cleared a grade that south had corrected. South went on showing its correction, and `arrived` said that it shows the NULL.

**Cause.** Losses were read off `why`, which lists no NULL.

**Fix.** A receipt names an update's NULL as lost if an earlier value of another origin still shows in its cell (`RowReceipt.beatenNulls`).

**Test.** `ExplanationsTest.aReceiptSaysThatANullHasLostToACorrection`.
