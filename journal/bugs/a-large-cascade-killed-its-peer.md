# A large cascade killed its peer

**Found by** following a lead of the test run of large loads. The delete of a course with 600,000 exams ran its campus out of memory after four minutes, without an answer. A client that repeats its request would do that again and again.

**Invariant.** Input past a stated limit is refused at its origin.

**Cause.** Only the request had a limit, and not what cascades and the peer's own mappings make of it.

**Fix.** `OwnLimits` refuses it with a 413: while its rows are read, when they are drafted, and when the mappings have run. It is not thrown inside exchange, which would be left with half of its work in memory.

**Cost.** A transaction that changes over 300,000 rows at its own peer has to be split, although a narrow one may have fitted.

**Test.** `OwnFanOutsTest.anOwnEditThatWouldMakeTooMuchIsRefusedAndChangesNothing`.
