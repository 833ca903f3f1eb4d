# The fault test ran out of time before its last harm

**Found by.** A run of the tests on a machine with a load of 190.

**Symptom.** `TrialTest.everyPromiseHolds` failed because no disk had been lost offline. No promise was broken.

**Cause.** The harms take turns, and the run ended after 25 seconds however few had had one. Restarts take longer on a crowded machine.

**Fix.** Edits, reads and harms go on past that time until each harm has begun. A run is never shorter than it was.

**Test.** The same one.
