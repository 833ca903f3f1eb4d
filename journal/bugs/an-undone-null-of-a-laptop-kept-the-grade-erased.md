# An undone NULL of a laptop kept the grade erased

**Found by** a tester who had not written the code.

**How it showed.** Both transactions that had cleared it were undone.

**Cause.** `Undoing.requireNotAccepted` looked neither at corrections that had come home nor under another peer's NULL.

**Fix.** It looks at both, and refuses the undo.

**Test.** `scenarios/undo-of-a-null-that-has-erased-another-peers-value-is-refused.scenario`
