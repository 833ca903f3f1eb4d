# An exam lost its new code when the visit ended

**Found by** `one-database`.

**How it showed.** It fell back to the old code, which another course had by then.

**Cause.** The host's rename of its own course had come home as an update, and only corrections outlast a visit.

**Fix.** It goes home as a correction (`News.followsARename`).

**Test.** `lab/histories/an-exam-keeps-a-new-code-when-the-visit-ends.history`
