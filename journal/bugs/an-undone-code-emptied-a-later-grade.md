# The undo of a code emptied a later grade

**Found by.** The test run of the clients.

**Symptom.** South corrected a course's code, regraded an exam in it, and undid the code. For half of the courses the grade was then NULL at south, and the old one at home.

**Cause.** The exam shows from two spellings: under the old code's placeholder, and as an echo under the new one's. The regrade was logged under whichever placeholder was the lower, and the echo goes with the undo.

**Fix.** An update is logged where its row's existence has come by the shortest way, unless one is spelt with real values alone.

**Wrong guess.** To refuse the undo, by running it on trial and looking for later edits that go. The echo ends only once the undo has been to north, so the trial would have seen nothing.

**Test.** `4-an-undone-code-takes-no-later-grade-along`.
