# An import doubled the rows whose key had lost its zeros

**Found by** the test run of clients.

**Symptom.** A table is exported, a spreadsheet makes `7` of the text key `007`, and `import --upsert` adds a second student and says nothing.

**Cause.** The check for lost digits compared a line with the row under its key, so it could not see a spoilt key.

**Fix.** `KeyCheck` asks the peer before the first batch. It refuses a new key that a spreadsheet makes of one which the table has and the file lacks, also without `--upsert`.
Taking the old row in its place would be a guess. The same check refuses two lines whose keys are one since a placeholder was replaced, which passed for a new row or in two batches.

**Cost.** A file with a text of digits or a placeholder in a key is read once more, and each text column of the key is searched once. A row `7` that is meant beside `007` needs SQL, or both in the file.

**Test.** `ImportEchoTest`, `ReplacedPlaceholderTest`.
