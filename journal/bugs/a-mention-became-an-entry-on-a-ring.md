# A host's new number went round a ring until it was stopped, and nobody showed it

**Found by** `NewNumbersOnRingsTest`, in 3 of its first 200 rings.

**How it showed.** The last campus of a ring, whose students have ids, corrected a visitor's number after a regrade. The chase was stopped with the old number everywhere, and the host held its own edit.

**Cause.** Home's enrolment mentions her new number to that host in one hop, while her row takes the long way round. The host passed that bare mention on to home, where it was no longer marked as one. Home took it for another student of its own under the new number, and kept her back from that. That ended the mention, and all began again.

**Fix.** A copy of a mention is a mention (`Provenance.flags`).

**Test.** Seeds 64 and 90 of that test.
