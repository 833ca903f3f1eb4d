# Keys were fitted to their columns before they were looked for

**Found by.** The test run of the API, and the second test run of the clients.

**Symptom.** `why` and `conflicts` refused keys that the peer had given out. A delete of 7.96 deleted 8.0.

**Cause.** One reader served for values that are stored and for those that are looked for.

**Fix.** A question keeps a key that does not fit, and a `key` or an `expect` keeps its digits. The console now rounds a number itself, since its undo expects what was stored.

**Test.** `ReceiptsTest`.
