# Correcting a key made entered values of the defaults

**Found by** a test run of a term's work.

**How it showed.** A laptop registered an exam without a grade under a mistyped number, and corrected the number. Its default 0 then replaced another campus's 8.

**Cause.** An update of a key is a delete and an insert, and the insert gave every column.

**Fix.** It leaves out the columns that show their default and were not named.

**Cost.** None.

**Test.** `5-a-default-stays-one-when-its-key-is-corrected`.
