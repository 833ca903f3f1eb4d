# A hub fell behind on its own fan-outs

**Mended in part.** **Found by** the audit with 300 peers, after [the causes before this](three-hundred-peers-never-came-to-rest.md) were mended.

**Seen.** With no fault, 144,725 of 180,065 edits showed everywhere after 700 s. One peer was busy: the largest campus, with 36 partners. It had 1,499 transactions that it had not launched, and 700 some five minutes later.
Everybody else listed a thousand as waiting for those.

**Cause**, from a profile of that campus and a copy of its store.

- A change of its largest course, with 439 exams, looks at each exam once for each rule that reads courses. That gave 1,200 matches, but took 107 slices, and a turn made one slice. So did each echo that brings the course a placeholder.
- Later transactions overtook those slow waves, and the waves relied on them. A mark covers a prefix, so once such reliances overlap nothing becomes stable. The campus's mark stood at the tenth second of the load.
- With nothing stable, the course kept 82 derivations at hand, and later 123, and each match goes through them all. One transaction had 2,619 notices, and each that was heard was compared with all of those.

**Fix.** A row that matches nothing costs a sixteenth of a slice's row (`Quota`), and a turn advances up to four fan-outs. A reliance is looked up among its carrier's.

**Tried.** A virtual week did not show it. With 24 or 80 peers the hub has only 7 or 10 partners. With 300, and edits at the hub alone, a minute's backlog cost the hub under 3 s, since work takes no virtual time there.

**Measured after.** One run, with faults, on a machine that other work shared (load average 150 to 290). It was ended after 495 s, with 149,604 edits acknowledged and 80,852 shown everywhere, and was not at rest. Fan-outs no longer led
the hub's profile. A small campus spent half of its time on finding what is stuck of a transaction that others rely on, once for each reliance. That is now done once in a decision (`Judge`), whose gain was not measured. The run without faults was not repeated.

**Left.** A match still costs as much as the unstable history of its rows, and reliances on later transactions can still keep a busy origin's mark from advancing.

**Test.** `HubFanOutsTest` and `BoardTest.aRelianceCostsTheSameHoweverManyItsCarrierHas`. `FlatCostsOfBacklogsTest` is still expected to fail.
