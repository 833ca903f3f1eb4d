# A NULL in a row under a corrected key was not passed on

**Found by** a tester who had not written the code.

**How it showed.** A peer that accepts its author's deletes kept its own regrade.

**Cause.** The erasure lay under the stored key, and only the key that shows was read.

**Fix.** `Claimant.passErasure` reads both.

**Test.** `lab/histories/an-accepted-null-ends-a-correction-of-an-exam-that-has-followed.history`
