# A resit in one transaction keeps the old exam (open)

**Found by** the test run of the core, on real peers. d496f29 shows it too.

**How it shows.** A host whose deletes are accepted deletes an exam and enters another under its key, in one transaction. Home keeps the old remark, and has the whole old exam back once the resit is withdrawn.

**Cause, as read.** `Draft` nets the two edits, and logs no erasure for a row that is there afterwards.

**Fix.** None has been tried.

**Test.** `4-a-resit-in-one-transaction-ends-the-old-exam`, a known gap.
