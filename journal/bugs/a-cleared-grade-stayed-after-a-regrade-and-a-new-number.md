# A cleared grade stayed after a regrade and a new number

**Found by** a tester who had not written the code.

**How it showed.** The peer that had made the regrade kept it, although it accepted the NULL.

**Cause.** A delete or NULL acted only under the key at which it arrived, and a new key counted as a later insert.

**Fix.** A rename keeps the time at which its row was entered (`Claim.entered`). An accepted NULL reaches the row's earlier keys (`Life.clearings`), and a delete follows it (`MovedDeletes`). See [new keys](../new-keys.md).

**Test.** `lab/histories/an-accepted-null-ends-a-correction-under-an-earlier-number.history`
