# The console forgot a save that a proxy had answered

**Found by.** The test run of the clients.

**Symptom.** After a 502, typing the old value closed the dialog as if it were saved.

**Cause.** An answer that was not the peer's JSON raised an error of another kind, and the try was not noted as unanswered.

**Fix.** Whatever is not the peer's answer counts as no answer.

**Test.** `ConsoleAfterFaultsTest`.
