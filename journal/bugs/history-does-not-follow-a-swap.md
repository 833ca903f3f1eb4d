# History did not follow a swap

**Found by** trying other shapes of [a new key](history-ended-at-a-new-key.md).

**How it showed.** Two exams swapped their keys in one transaction. Each key listed an update, after the other exam's past.

**Cause.** `Moves` looked for an earlier key only at an insert.

**Fix.** It does so wherever a key has another row than before, by its birth.

**Test.** `ChangedKeysTest`.
