# Open: a cleared correction stays at home after a new key

**Found by** a tester who had not written the code.

**How it showed.** The host's NULL left its 9 at home for good.

**Cause.** Probably the host's ghost under the old key goes on sending the correction.

**Fix.** None yet.

**Test.** The scenario `4-a-correction-is-cleared-after-a-new-key` is a known gap.
