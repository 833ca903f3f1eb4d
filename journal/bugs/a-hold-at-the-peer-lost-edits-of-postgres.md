# A hold at the peer lost PostgreSQL's edits and columns

**Found by** testers who had not written the code. An edit of another campus's held row was dropped. A commit clashed with a row that it had deleted. A row that was set aside could not return under `NOT NULL`, and `--detach` destroyed it. One clash took a whole first copy out of PostgreSQL.

**Cause.** Only own held rows were found. A commit that had lost an edit could still lead to a hold. A first copy was one transaction.

**Fix.** Each is mended where it was. A first copy was cut into about a thousand transactions, which only made that smaller. Now that they [share their syncs](attach-fell-behind.md), each row is one.

**Test.** `AttachedHoldsTest`, `AttachmentTest`.
