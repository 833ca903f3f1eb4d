# The manual promised that a new exam brings back a tidied visitor

**Found by** a tester who had not written the code.

**How it showed.** South deleted a visitor, and held the next sheet that had an exam of hers.

**Cause.** The manual had shortened "a gathered parent" to "its course". A student whom a mapping states stays hidden by promise 4, and her exam is held by promise 2.

**Fix.** The manual says so again, and names the way on. The product is unchanged.

**Test.** `2-the-exam-of-a-tidied-visitor-is-held-until-she-is-back`
