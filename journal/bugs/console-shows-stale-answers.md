# The console showed what was stale or untrue

**Found by.** The test run of the console, in Chromium.

**Symptom.** Next skipped or repeated rows. Another peer's first answer stayed for good, and had an echo among its values. A token went to a peer's old address. An orphan left Conflicts when its key was used again. A frozen or offline peer looked well.

**Cause.** Pages were counted by `OFFSET`. Answers and addresses were kept without end. The rest were conditions that left out a case.

**Fix.** A page starts after a key. A placeholder cannot be compared, so a sort of the two values gives its place. Answers age, and the address is read before each call to another peer.

**Cost.** A count of the earlier rows for each page after the first, and a description of the network with each call to another peer.

**Test.** `ConsoleKeepsEditsTest` and `ConsoleStaysTrueTest`.
