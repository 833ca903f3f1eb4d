# A change of definition stopped a campus answering

**Found by** the run of the tools at a large campus.

**How it showed.** After `apply`, every request waited for 30 s and got a 503, for minutes.

**Cause and fix.** See [answering during a change](../answering-during-a-change.md). **Still open:** edits wait while the engine builds indexes and finds the rows that a mapping reads.

**Test.** `OpenChangesTest`, `PausedPeerTest`, and `AddedByAnEditionTest.aNewCycleThatChangesNoRowLetsReadersGoOn`.
