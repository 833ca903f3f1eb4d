# The largest transaction with a reason was always overloaded

**Found by** a tester who had not written the code. An idle peer answered it with a 503 each time.

**Cause.** The reason and the author were counted as edits.

**Fix.** Only edits of rows and `expect`s are.

**Test.** `DriverTest.aReasonDoesNotCountAmongTheEdits`.
