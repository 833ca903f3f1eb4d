# `arrived` missed a grade that a later enrolment sent

**Found by.** The test run of the core.

**Symptom.** An exam was entered before its enrolment. While the host was away, `arrived` said that it was not meant for there, and succeeded.

**Cause.** A receipt counted only what is sent in its own transaction's turn. These rows travel in the enrolment's.

**Fix.** It also counts the transaction's values that a mapping gives now, whichever turn let them through.

**Test.** `ReceiptsOfExamsTest`.
