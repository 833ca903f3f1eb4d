# A new number took back a regrade from a host's laptop

**Found by** a tester's load on real peers. It came with this round's withdrawal of corrections along supports that have ended, and no release had it.

**How it showed.** A host's exams have ids of their own. Its laptop regraded one, and anybody then corrected her number. Home went back to the first grade, and nothing was listed.

**Cause.** The laptop's correction moved from the exam's old code to its new one. The host recalled the old match, and missed the correction there. It then looked for a later copy of the row as that had been in the match, when it was still live, found none, and so withdrew the correction.

**Fix.** `Translation.standsUnderALaterKey` looks from the row as it is now.

**Test.** `scenarios/nested/a-new-number-keeps-the-regrade-of-a-hosts-laptop`.
