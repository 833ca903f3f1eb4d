# The import ignored options, and misread a time

**Found by.** The test run of SQL and files.

**Symptom.** `--dates mdy` did nothing for dates with dots, nor `--erase-empty` for a `NOT NULL` column with a default. `14:05.30` became midnight. An exported U+FFFF was refused.

**Cause.** Each was a branch that came before the option was looked at. The pattern for times took a fraction without seconds, of which the library makes no time at all. U+FFFF marked undecodable bytes.

**Fix.** The options hold there too, a fraction needs seconds, and the mark is half a surrogate pair, which no text can have.

**Test.** `ImportChecksTest` and `SheetTest`.
