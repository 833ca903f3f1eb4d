# Open: a second undo leaves no grade at its author while a third peer is away

**Found by** a tester who had not written the code.

**How it showed.** A host and then home regraded an exam, and undid that in the opposite order. The host showed NULL, and home the first grade. Format 12 showed the undone grade there.

**Cause.** Not traced.

**Fix.** None tried.

**Test.** `3-a-second-undo-shows-the-first-grade-while-a-third-peer-is-away` is expected to fail.
