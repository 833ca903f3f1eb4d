# Killed peers left a library behind

**Found by** a tester, on real peers.

**How it showed.** Each kill of `crosswalk peer` left 151 kB in the temporary folder, until a start an hour later.

**Cause.** Only `up` shared LZ4's native code. Otherwise its library unpacked a copy for each process.

**Fix.** `NativeLibraries` loads the shared copy in every peer. The class cache, which a reader had doubted on the same occasion, is now synced before it gets its name. That has no test.

**Test.** `BackgroundPeersTest`.
