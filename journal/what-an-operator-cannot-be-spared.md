# Tests of changes, restores and upgrades that cannot be met

Each proof gives a second story in which the deciding peer or command has exactly the same inputs, and the promises ask for the opposite. The tests now assert what is done instead, and [a second reader](#a-second-reading) has checked each proof.

## A restored peer's regrade, after a clock was ahead

`TwoHistoriesTest` and `2-a-restored-peers-regrade-follows-a-fast-clock` wanted the restored peer's 9 to beat the 6 of its lost disk.

The peer must take the 9 offline (promise 1), and answers with a stamp. Stamps sort in the order that settles conflicts. The backup, the secrets and the time of day are the same however far ahead the lost disk's clock was, so no stamp that it can draw is later in all such stories.

Could the recovery mend that afterwards? Take a second story: a spare is started from the backup and given the 9, while the original is merely offline, and is given the 6 an hour later. Both logs are the same as before, stamp for stamp, and there the later 6 must win.
The neighbours heard of the 6 at another time, but nothing orders that against the 9, which was entered offline, but for clocks, which may be wrong.

`OvertakenUpdates` guesses where a folder knows that it is restored and the other stamp is still in the future. A plain copy with a slow clock looks like an original whose spare has run, so it does not guess there. Nothing is lost in silence: history has both grades.

## An outdated network folder, with every peer away

`OutdatedFoldersTest` wanted a refusal.

In the second story the copy is not outdated, since no later edition was made. Its bytes are the same, and nobody answers in either. There promise 5 wants the change to be made while peers are offline.

That proves only that the line of editions can fork. Neighbours on two lines say so. So does a campus that is told of a laptop under the number of its own (`TwoLinesTest`).

## An outdated bundle

`OutdatedBundleTest` wanted north to wait for a laptop of which neither its bundle nor south has heard. That goes for a laptop that is online too: it is the laptop that dials, and until its call arrives it cannot be told from one that is away.

In the second story no laptop was ever made. North has the same bundle, the same empty disk and the same frames from south, for as long as the laptop stays away, and must become ready. The grade is not lost: north recovers again when it meets the laptop, which `elseItRecoversAgainWhenItMeetsTheNeighbourThatItHadMissed` shows.

## A held delete that is older than a new mapping

`LateDeleteTest` wanted the same tables whether the delete reaches the mapping's source before the edition or after it. Seeds 284 and 370 of `serial --edits 60 --changes 3` are of that kind.

If it comes after, the target has shown the row, and promise 2 keeps it there while the transaction is held. If it comes before, the row had ended when the mapping was added, and [must not leave its source](third-leaks-and-leaving.md). Promise 5 wants the two to end alike. They do once the hold lifts.

## A delete and a resit in one transaction of format 9

`UpgradePointTest` wanted the upgrade to erase the old exam's remark at its home, as the accepted delete would today.

That release logged the delete as one that does not travel, since an insert followed it. In the second story the home does not accept the host's deletes yet, and lists it only later. Such a delete must erase nothing, then or ever.
Both stories were recorded with 0487a0a, and the test shows that every record of both disks is the same but for those of the definition. That the later grant makes those equal too is argued and not recorded: format 9 keeps no time of a grant. A second reader, a model, has checked this. So the upgrade keeps what each campus showed, and erases nothing on a guess.

## What a lost disk had shown last

`KeptHistoryTest` wanted a recovered peer to list an exam that it had shown, and that a late end of the visit took back while its disk was lost.

In the second story the disk is lost a millisecond earlier, before the exam shows. Every record of the other disks is the same in both, as `nobodyCanTellWhatALostDiskHadShownLast` asserts, and the history must list the exam in one and not in the other.
Telling a neighbour before each showing only moves that moment, and would make every read wait for one. A peer that has told its source that it has the exam may also have been holding it, so that says no more.
No table is wrong, and the source's history has the exam. A peer that loses its disk after the exam was taken back has logged that, and lists both changes.

## A second reading

A model that had written none of these proofs read them against the promises and the code, and ran their tests.

| proof | verdict |
|---|---|
| a restored peer's regrade | It holds, but proves only that no winner is always right. The loser could be listed, and was not. Each entry names the one before it on its disk, so a recovery knows which of the copy's entries the lost disk never had. `collisions` now names each cell in which one of those loses |
| an outdated folder | It holds. To refuse while no peer answers would also refuse a folder that reaches none of its bundles, and would not help while only the peers with the lost edition are away. Both ends of a link name the fork |
| an outdated bundle | It holds, with the sentence on the laptop's call, which this reader has added. The grade is late, and is not lost |
| a held delete | It holds. In both orders the target lists the transaction, and both end alike once that lifts |
