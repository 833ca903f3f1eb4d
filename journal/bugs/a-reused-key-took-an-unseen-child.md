# A reused key took an unseen child

**Found by** a tester who had not written the code. One waiting commit deleted Ada and gave Bob her key, while another campus entered her exam. It became Bob's.

**Cause.** A foreign key is checked at the end of a transaction, when the key has a row again. If the peer refused its cascade instead, the commit was sent as an update.

**Fix.** Such a commit is held while the peer has a child under that key which PostgreSQL has not had (`Replacements`). It is sent alone, and costs a query for each table of children.

**Test.** `AttachedKeysTest.aReuseOfAKeyInOneWaitingCommitTakesNoChildOfTheFormerRow`.
