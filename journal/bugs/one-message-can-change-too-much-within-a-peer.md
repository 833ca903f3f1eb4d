# One message can change too much within a peer

**Open.** **Found by** trying other shapes of the long text that fanned out. A mapping within south repeats a syllabus in 2,000 rows, and north sets it to 1 MB. South runs out of memory, and again after a restart.
Likewise, real ids for 500 courses with 600,000 exams had not shown after eight minutes.

**Cause.** A peer takes all its own steps for a message until nothing changes, and writes that as one batch. Only what goes to neighbours is sliced.

**Not built.** Writing the batch in pieces would leave half of that work after a crash, and the message would count as known when it came again. Slicing local steps needs their fresh items stored, as `FanOut` does, for bindings and verdicts too.
Holding the transaction does not help, since exchange never looks at holds.

**Way out.** Start that peer with a larger `-Xmx` until it has got through.

**Test.** `OwnFanOutsTest`, where two cases are expected to fail.
