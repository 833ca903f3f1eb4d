# A command waited for ever for the rest of an answer

**Found by.** The test run of SQL and files, from the code.

**Symptom.** An export from a peer that froze halfway never ended.

**Cause.** The time limit of Java's client covers only the head.

**Fix.** Each read of a body has the same limit, except in the stream of changes.

**Test.** `FrozenAnswerTest`.
