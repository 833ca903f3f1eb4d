# An undone NULL brought back the grade before the appeal

**Found by** a tester who had not written the code.

**How it showed.** The host had accepted the NULL, and its correction was gone.

**Cause.** `Undoing.requireNotAccepted` looked neither at corrections that had come home nor under another peer's NULL.

**Fix.** It looks at both, and refuses the undo.

**Test.** `scenarios/undo-of-a-null-that-has-erased-another-peers-value-is-refused.scenario`
