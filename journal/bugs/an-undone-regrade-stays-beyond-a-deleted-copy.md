# An undone regrade stays beyond a deleted copy

**Found by** a tester who had not written the code.

**How it showed.** Once the host had deleted its copy, home's undo or NULL never took effect at the board.

**Cause.** A deleted copy went on sending the values that it had at the delete.

**Fix.** It leaves out those that their source has undone or cleared since (`Image.withEntriesOf`). At first the value that this uncovered could pass a new filter, as `rights` found: `1-an-undo-does-not-select-a-deleted-copy`.

**Test.** `4-an-undo-passes-a-peer-that-has-deleted-its-copy`, `4-a-null-passes-two-peers-that-have-deleted-their-copies`.
