# A move of an exam never passed a relay

**Found by** a tester who had not written the code.

**How it showed.** Home did not hear of it, and the relay had the exam twice.

**Cause.** A cascade hid another peer's row and entered an own one. Only an own row could take a key from a correction.

**Fix.** Any row can show under a `CorrectedKey`, and a cascade is such a correction (`Following`). See [new keys](../new-keys.md).

**Test.** `lab/histories/a-move-passes-a-relay.history`
