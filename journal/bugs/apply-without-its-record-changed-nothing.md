# Without `.applied`, `apply` changed nothing and ended with 0

**Found by.** The test run of an operator's year.

**Symptom.** A narrowed filter was not in force, and the row that it excludes left the campus.

**Cause.** A missing record was taken to mean that no peer had run.

**Fix.** If one has, `apply` fails and says what to do. It could have put the folder into force, but with nothing to compare, it would also have retired peers and renamed ids unasked.

**Test.** `StartsTest.applyFailsWithoutItsRecordOfWhatIsInForce`.
