# An unrelated peer decided whether an old delete counts

**Found by** a test run of the operator's tools. A laptop deleted one of north's exams, and north later listed it under `accept_deletes`. The exam stayed, unless any other peer had listed the laptop at the time. Then it went at the `apply`.

**Invariant.** What a delete does at an origin depends on that origin's trust alone.

**Cause.** To save traffic, a delete was logged as an erasure only if some peer listed its author. That was harmless until definitions could change.

**Fix.** It is an erasure only for values whose own origin lists the author when it is made (`Policy.mayErase`). So the exam stays in both cases.

**Rejected.** Logging every delete as an erasure would also be consistent. But a grant would then erase at home every visitor whom a campus had ever tidied away, with no undo.

**Cost.** To delete such a row after the grant, undo the old delete and make it again. Erasures that are already logged stay as they are, and a list for any one of the origin's tables is enough to log one.

**Test.** `DeletesBeforeAGrantTest`.
