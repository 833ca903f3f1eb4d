# The index of SQLite's log was unchecked

**Found by** a tester who had not written the code.

**How it showed.** A flipped bit in `tables.db-shm` made queries give an old grade for good. Emptying that file ended the process with SIGBUS.

**Cause.** SQLite maps the file, past the checksums of the pages.

**Fix.** The checked file system now rests on SQLite's `unix-excl`, which keeps the index in the heap. No other process can open the copy while the peer runs.

**Test.** `RotTest.theIndexOfTheLogIsInNoFile`.
