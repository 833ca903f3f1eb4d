# `down` deleted the process id of a peer that `up` had just started

**Found by.** The test run of the operator's tools

**How it showed.** No later `down` stopped that peer.

**Cause.** It deleted the files without reading them again.

**Fix.** It keeps a file that names a live peer.

**Test.** `OverlappingCommandsTest.aSlowDownKeepsTheProcessIdOfAPeerThatIsStartedMeanwhile`
