# Two tables with long names shared one copy

**Found by** a tester who had not written the code.

**Seen.** `attach` tried again for ever if two shared tables had names of 63 characters that differed only at the end.

**Cause.** A copy's name is the table's with an underscore before it, which PostgreSQL cuts to 63 bytes.

**Fix.** A name that would be cut ends in a hash instead. A copy that an earlier release has made is renamed at the start.

**Test.** `AttachedLongNamesTest`.
