# A torn record stalled the next start for minutes

**Found by** a tester who had not written the code.

**How it showed.** After a kill or a full disk amid 100,000 rows with REAL grades, the peer computed checksums for 473 s.

**Cause.** Most REALs read as the header of a record of 37 MB.

**Fix.** Only what begins with the marker is summed. See [the decision](../log-markers.md).

**Test.** `BatchLogTest.aTornRecordThatIsFullOfPlausibleLengthsIsOnlyRead`.
