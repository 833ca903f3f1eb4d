# History does not follow a swap (open)

**Found by** trying other shapes of [a new key](history-ended-at-a-new-key.md).

**Seen.** Two exams swap their keys in one transaction. Each key lists an update, after the other exam's past.

**Cause.** `Moves` looks for an earlier key only at an insert. Doing so at each update would fold a row's past once for each of its changes.

**Test.** `ChangedKeysTest.historyFollowsRowsThatSwapTheirKeys`, expected to fail.
