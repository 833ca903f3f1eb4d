# A deleted copy returned with a new number

**Found by** a tester who had not written the code.

**How it showed.** An exam that the host had hidden showed again when its student was renumbered.

**Cause.** A delete or NULL acted only under the key at which it arrived, and a new key counted as a later insert.

**Fix.** A rename keeps the time at which its row was entered (`Claim.entered`). An accepted NULL reaches the row's earlier keys (`Life.clearings`), and a delete follows it (`MovedDeletes`). See [new keys](../new-keys.md).

**Test.** `scenarios/4-a-hidden-exam-stays-hidden-under-a-new-number.scenario`
