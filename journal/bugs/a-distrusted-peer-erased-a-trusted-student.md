# A distrusted peer erased a trusted student

**Found by** a tester who had not written the code.

**How it showed.** It entered her number at a hub, and she left the peer beyond with her grades.

**Cause.** The match was tainted by the winner among equal names.

**Fix.** `Derivation.read` takes the least tainted of them.

**Test.** `scenarios/4-a-distrusted-namesake-takes-no-student-away.scenario`
