# A late NULL left its author's correction at home

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** Offline, a campus corrected a grade and cleared it again. If home had ended the visit or changed the number between the two, it kept the correction.

**Cause.** Any later edit of the cell counted as replacing the correction, which then stayed as it had been sent. A NULL replaces nothing at home.

**Fix.** A later NULL takes it back, as an undo does.

**Test.** `4-a-late-null-takes-a-correction-back-round-a-ring`, `4-an-offline-correction-is-cleared-across-a-new-number`.
