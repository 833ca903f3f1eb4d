# A row with a long history cannot be deleted (open)

**Found by** following a lead of the test run of the API, about a value of 60 MiB that is updated on a cycle.

**Symptom.** After 120 versions of a text of 2 MB, the delete of its row is a 413, whose advice to split the transaction cannot be followed. With 60 MiB, the fourth update is. Nothing is lost.

**Cause.** As read: `OwnLimits` weighs a changed row with all of its history that is in the heap. A delete brings the archived part back, and a row's last few versions are never archived.

**Not tried.** The limit guards the heap, and that history really is in it. Leaving it out of the count would trade a refusal for a crash. The cure is a delete that leaves the archive alone.

**Test.** `LongHistoryTest`, expected to fail.
