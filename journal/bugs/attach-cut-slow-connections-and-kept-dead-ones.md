# `attach` cut slow connections, and kept dead ones

**Found by** testers who had not written the code.

**Seen.** A first copy on a slow line was ended after 20 seconds, again and again. A row that took longer than that ended the stream of the log for good. A connection that died amid a statement was waited for without end, with its locks.

**Cause.** The watchdog went by the server's name for a process's state. One that has put its answer into the buffers is `idle`, and one that waits for the rest of a statement is `active`. The driver answers a replication stream only between two messages.

**Fix.** `Line` notes when bytes move on a connection's socket. Only if none do is the server asked, and only whether that one process waits for its client. Written bytes may lie in a relay's buffers, so they earn the time that 128 kbit/s would need, up to four minutes. `Slot` answers the server from within a long read. PostgreSQL's own limit for a silent session with locks had the same flaw, and gets the same extra time for the rows that an arrival reads. So a frozen `attach` can keep the locks of a large arrival for up to four minutes longer.

**Test.** `AttachedSlowLinesTest`, which takes about two minutes, since each case has to outlast the 20 seconds.
