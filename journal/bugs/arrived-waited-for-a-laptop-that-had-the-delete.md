# `arrived` waited for a laptop that had the delete

**Found by** `TracedScenariosTest`, after an unrelated change of timing.

**How it showed.** A late delete only took back what a laptop had been sent. The row had gone there, and `arrived` said that the laptop was still to get it.

**Cause.** The campus took its record of the rewrite for proof that this was still to go. But the record is dropped only with a later frame from the laptop, which a quiet laptop never sends. The test had passed by its timing.

**Fix.** The record counts only while its message is unanswered.

**Test.** `TracedScenariosTest.aDeleteThatOnlyTakesARowBackHasArrived`, now under 20 seeds.
