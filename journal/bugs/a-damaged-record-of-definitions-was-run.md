# A damaged `.applied` was run

**Found by** a tester who had not written the code.

**How it showed.** One flipped bit made `g * 11` of `g * 10` in a new bundle, and a neighbour's marks changed.

**Cause.** Nothing compared the file with the digest in its heading.

**Fix.** That is checked, and so is a new sum over the earlier editions.

**Test.** `AppliedEditionsTest.aDamagedRecordIsRefused`.
