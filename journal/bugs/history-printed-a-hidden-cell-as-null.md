# A clerk's history printed a hidden cell as NULL

**Found by** a tester who had not written the code.

**How it showed.** `crosswalk history` said NULL for a value beyond her rights.

**Cause.** The command ignored `hidden_before` and `hidden_after`.

**Fix.** It prints `(hidden)`.

**Test.** `ClerksCommandsTest`.
