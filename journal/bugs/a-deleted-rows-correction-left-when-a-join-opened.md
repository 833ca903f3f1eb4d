# A deleted row's correction was sent when a join opened

**Found by** the test run of guards.

**Seen.** An exam was corrected at another peer, and deleted. When the student enrolled at a third campus, that got the exam's key and the corrected grade.

**Cause.** A patch does not read its row's existence, so that a host's correction stays at home when the row leaves the host. It therefore outlives the row, and any later match carries it.
An erasure does the same, with the value that it is aimed at.

**Fix.** A patch reads its row's existence where it can be of no use without (`DeadEnds`): in the table that the row was entered in, and on its way into a *dead end*, such as a laptop.
An erasure goes into a dead end only if that has entered what it is aimed at. The meaning and the reference model say the same.

**Weighed.** Reading the existence at every relay loses a grade: the row goes from home through a hub to a host, the enrolment ends, and the host's correction no longer passes the hub.
Working out for each origin whether its rows can get round the sender would close more, but every new laptop would then change the rules of every link.

**Cost.** A link is sent its rows again when its target becomes a dead end, or stops being one.

**Still open.** A relay sends such a patch or erasure to a target that has rows from a third peer, or passes them on.

**Test.** `UnselectedValuesTest.aDeletedRowStaysWhenAJoinOpens`, `aRowThatIsHiddenHereStaysWhenAJoinOpens`, and `alsoAtARelayThen` for what is open.
