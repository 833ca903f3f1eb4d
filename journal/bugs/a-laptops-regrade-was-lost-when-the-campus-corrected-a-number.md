# A laptop's regrade was lost when the campus corrected a number

**Found by** a tester who had not written the code.

**How it showed.** Both ended with the old grade, and nothing was listed.

**Cause.** A cascade hid another peer's row and entered an own one. Only an own row could take a key from a correction.

**Fix.** Any row can show under a `CorrectedKey`, and a cascade is such a correction (`Following`). See [new keys](../new-keys.md).

**Test.** `scenarios/4-a-laptop-stays-the-author-of-exams-that-follow-a-new-code.scenario`
