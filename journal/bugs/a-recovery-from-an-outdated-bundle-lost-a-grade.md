# A recovery from an outdated bundle lost a grade

**Found by** a tester who had not written the code. North lost its disk, and started from a bundle older than its laptop, which kept its last grade. It became ready without the laptop. After `apply` the two linked, and the grade showed only at the laptop.

**Invariant.** A recovery hears from every neighbour that the lost disk had.

**Cause.** Only the lost disk knew which editions it had had. A neighbour that came after a recovery was taken for a new one, and was not asked for the log.

**Fix.** It has two parts.

- A hello names the last edition that concerns its sender. The neighbour stores the latest, and says it back. A peer that lacks it does not link, and lists that neighbour as `ahead`.
- No neighbour need have heard of the edition. So a neighbour that comes by an edition stamped before the last recovery is checked as a released one is (`TakenEdition.missedByRecovery`). If it has anything, the recovery starts over with it.

Starting over as soon as the edition comes would be simpler, but a working campus would then wait for a laptop that is away.

**Cost.** A hello has two more stamps, and a link's record one. A peer whose bundle is outdated waits where it used to recover. One that really never had the edition recovers a second time if the new neighbour has rows for it, and waits for all its neighbours then.

**Open.** If no neighbour that the bundle knows has heard of the edition, the peer is ready without that grade until it has the edition and meets the laptop. By reading: the second part also misses an edition whose stamp, by a fast clock that none of those neighbours has seen, is after the recovery's.

**Test.** `OutdatedBundleTest`. The first open case is [a limit](../what-an-operator-cannot-be-spared.md#an-outdated-bundle).
