# An accepted NULL stopped after a new number

**Found by** a tester who had not written the code.

**How it showed.** Home kept the grade.

**Cause.** A delete or NULL acted only under the key at which it arrived, and a new key counted as a later insert.

**Fix.** A rename keeps the time at which its row was entered (`Claim.entered`). An accepted NULL reaches the row's earlier keys (`Life.clearings`), and a delete follows it (`MovedDeletes`). See [new keys](../new-keys.md).

**Test.** `lab/histories/an-accepted-null-counts-after-a-new-number.history`
