# The audited week ran out of time before its last mishap

**Found by.** CI, where `MishapsTest` failed because its report lacked the word `OFFLINE`.

**Symptom.** The audit had no finding, and no row differed. The wipe began at second 0, the kill at 14 and the freeze at 42, and the load ended at 45.

**Cause.** The mishaps take turns, and a restart takes the longer the busier the machine is: 22 s in that run. [The fault test](the-fault-test-ran-out-of-time-for-its-last-harm.md) had had the same flaw.

The report also ended with a p99 of "never", which is no finding. A wiped peer's stream cannot be resumed, so no step names what came meanwhile. The audit checks those deliveries by their values, and the timings count them as infinitely late. There were 34, of 1,859.

**Fix.** The load goes on until a mishap of each kind has begun. A run is never shorter than it was, and nothing less is checked. The test prints its findings ahead of the report, and keeps its folder when it fails.

**Test.** The same one. With `--seconds 1` its command now has all four mishaps, and had one.
