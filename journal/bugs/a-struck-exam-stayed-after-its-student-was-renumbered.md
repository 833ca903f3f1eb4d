# A struck exam stayed after its student was renumbered

**Found by** a tester who had not written the code.

**How it showed.** Its author's delete had no effect anywhere.

**Cause.** A cascade hid another peer's row and entered an own one. Only an own row could take a key from a correction.

**Fix.** Any row can show under a `CorrectedKey`, and a cascade is such a correction (`Following`). See [new keys](../new-keys.md).

**Test.** `lab/histories/an-author-strikes-an-exam-that-has-followed-a-new-number.history`
