# The shell dropped tabs

**Found by.** The second test run of the clients.

**Symptom.** A tab inside a text was left out of what was committed.

**Cause.** JLine binds it to completion.

**Fix.** It is bound to itself.

**Test.** `ShellTransactionsTest.thePromptGivesWhatWasTyped`.
