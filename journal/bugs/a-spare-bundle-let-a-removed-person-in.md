# A spare bundle let a removed person in

**Found by** reading.

**How it showed.** A stopped peer's first bundle was put away as a spare. The peer went on, and a clerk was removed. When the spare was run, her token worked again.

**Cause.** A removal was kept only in the network folder.

**Fix.** The peer also logs it, as a request without edits whose id names the token's hash (`RemovedPeople`). Request ids come back with the log, so no record is new. Whoever is found there is taken out of `people.json`
before an engine is served. `user remove` waits for that entry, or says that it is missing.

**Limit.** A removal from a stopped peer is logged at its next start from that folder. A backup from before it learns of it from a neighbour.

**Cost.** `user remove` takes up to a second longer.

**Test.** `UserCommandTest.aSpareThatWasMovedAwayBringsNobodyBack`.
