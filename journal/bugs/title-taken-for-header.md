# The import took a title for the header

**Found by.** The second test run of the clients.

**Symptom.** Under the title "Faculty", each line of a file with semicolons became one cell.

**Cause.** A line of one word names the key with any separator, and the search ended there.

**Fix.** A line with one name is the header only if no line with more follows.

**Test.** `SheetTest`.
