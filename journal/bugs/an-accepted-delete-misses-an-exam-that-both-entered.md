# An accepted delete misses an exam that both entered (open)

**Found by** the test run of the core, on real peers. d496f29 shows it too.

**How it shows.** Both campuses enter one exam, and the host deletes it. Home keeps it if the host's course has a real id.

**Cause, as read.** Probably no erasure is logged for what is spelt with the course's placeholder, since the own row is spelt with the id.

**Fix.** None has been tried.

**Test.** `4-an-accepted-delete-ends-an-exam-that-both-entered`, a known gap.
