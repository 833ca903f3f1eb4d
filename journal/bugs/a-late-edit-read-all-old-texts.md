# A late edit, or a `why`, read all of a row's old texts

**Found by** a tester who had not written the code.

**How it showed.** A laptop's edit of a row whose 1 MB text had since been saved 750 times ended the campus, again and again. `why`, `history` and `receipt` did the same with the read-only token.

**Cause.** Input from the past brings back all later events and sayings of its row, and each had its text in it.

**Fix.** Archived events and sayings have a digest in place of a long text, which is read when somebody asks for it. A migration does that for old archives. See [work in bytes](../work-in-bytes.md).

**Test.** `SmallHeapTest.aLateEditMeetsALongPast`, with the text mapped and not.

The first cure passed the script with the default heap, and failed with a small one. Each past state had kept its merged row, and history had listed every later change with its values. Both now keep only what stands for a text.
