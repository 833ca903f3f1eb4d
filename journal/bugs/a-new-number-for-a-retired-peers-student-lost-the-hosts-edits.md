# A new number for the student of a retired peer lost the edits of her host

**Found by** a tester who had not written the code.

**How it showed.** A laptop had entered a student, and was retired with `--keep-rows`. Its campus corrected her number. The host's regrade and room went, and were not listed.

**Cause.** A new key for another peer's row counted as the same row only if its origin accepts the delete, which a retired one cannot.

**Fix.** It also does if the row is that of a retired peer.

**Test.** `RowsOfRetiredPeersTest`
