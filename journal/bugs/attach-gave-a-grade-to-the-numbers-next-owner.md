# `attach` gave a grade to the next owner of a number

**Found by** testers who had not written the code.

**Seen.** After a long stop, in which Ada's home had swapped her number with Bob's, her new exam and her regrade became his. With no fault at all, an exam that was entered while her number was corrected held that correction for good, and was held by it.

**Cause.** A waiting change followed its own row to a new key, but never its parent. Without the stream, a row was recognised by its values, which two exams share. The new test found a third way: an arrival locked a row only `FOR NO KEY UPDATE` before it read the log, so a child that was committed in the next moment was in neither.

**Fix.** `MovedParents` takes the references of a commit to their parents' new keys. `Crossing` uses it for both sides, and makes the arrival take the child along in PostgreSQL. A commit that meets such a move in the stream is held until that arrival crosses it, so there is no second rule. Without the stream, `UnseenMoves` follows the keys through the peer's history. `ParentByName` does the same for a reference to a `UNIQUE` rule. A row that gives up a key is locked `FOR UPDATE`. The comparison takes the same moves, so that unshared columns stay with their exams. A move that is older than the last arrival and comes late is known only by the student's values.

**Test.** `AttachedChildrenTest`.
