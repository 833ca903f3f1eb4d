# Peers that recovered together answered too soon

**Found by** the simulator, on its first 600 seeds with several lost disks.

**How it showed.** The first read lacked the rows that the other peer makes of this one's. They came a moment later.

**Cause.** Whatever is sent to a peer that gathers is claimed at once, so a repair can be sealed while such messages are still on their way. A repair with an open claim
waits, and a first read does not wait for what waits: after a single loss the neighbours' old copies stand in for it. Peers that have lost their disks together have none.

**Fix.** The first read also waits for the open claims on the recoveries' repairs that are addressed to one of the recovering peers. Claims for other peers still hold nobody up.

**A second way.** A peer whose clock was behind recovered together with its only neighbour, and drew its repairs before any frame had told it a later time. An earlier life had sealed
those stamps, so they counted as done. A peer that hears of such a seal now starts over, with the clock that came with it.

**Wrong guess.** Seven more seeds seemed to hold a transaction again after a recovery. In the one that was shrunk, a backup had replaced a disk in the middle of its recovery, and the checker took
the backup's first turn for the end of that. It now goes by the disk.

**Tests.** The kept cases `a-joint-recovery-ends-before-its-claims-close`, `a-recovery-draws-a-stamp-that-was-sealed` and `a-backup-replaces-a-disk-that-recovers`.
