# Attach could bring PostgreSQL to a stop

**Found by** testers who had not written the code. Under `synchronous_standby_names = '*'` all commits hung. A frozen peer hung a shutdown, a frozen attach kept its locks, the log grew while the peer was down, and the status passed meanwhile. The copies showed rows that a policy hides.

**Cause.** The one thread that confirmed the log waited for its own commit. All time-outs were off.

**Fix.** [The stream confirms nothing](../postgres-rows-not-keys.md#never-a-standby). The sender, the locks of a streamed arrival and the status each have 20 seconds. The copies get row security.

**Test.** `AttachedAdministrationTest`. None freezes attach while it has locks.
