# Abandoned searches stalled a peer

**Found by** a tester who had not written the code. After 1,200 requests for the history whose clients had gone, each commit took 20 s.

**Cause.** Each open search had 10 ms of every turn, and ran to its end.

**Fix.** Searches take turns, one slice at a time, and end with their clients (`Searches`). A person has three reads at once (`ReadBudget`). A closed connection looks like a half-closed one, so that has five seconds.

**Test.** `SearchesTest`, `ReadBudgetsTest`.
