# An origin that left stranded its edits

**Found by** the test run that checks clients' records (a restart), and the test run of storage (a fan-out).

**Seen.** A laptop's exam was on its campus's disk, and the laptop went offline. The exam was neither shown nor listed until it came back, and the campus's own exams
of that course were held at its neighbour meanwhile.

**Cause.** Neighbours seal for a vanished origin from its wills. Those were kept in memory only. And the origin gave none from its first unfinished fan-out or repair on,
because it did not yet know their messages. A third hole was found by reading: a transaction whose messages were all claimed had no will, so the heir's seal stopped short of it.

**Fix.** Wills are stored in the batch that takes their message (`Wills`). An unfinished fan-out has a will for each neighbour that names no message (`Claim.UNMADE`), which only the origin closes;
exact wills replace it when the fan-out ends. So the fan-out is listed as waiting for its origin, and later transactions go on. A repair has wills once its messages are made, and each will names the heir's own message.

**Cost.** One more small write and delete for each transaction at each of its origin's neighbours.

**Test.** `VanishingOriginTest`.
