# Sweeping the simulator

**Problem.** About one fresh seed in 300 had a wrong read, a wrong table or an own edit that did not show. They were put down to placeholders on cycles, but
a quarter of the shrunk cases named no placeholder, and several had a single transaction.

## Counts

Each sweep has fresh seeds. A wrong one was shrunk where it ran, and counts under the first checker that objected. "Slow" depends on the machine, here eight seeds at a time on eight cores.

| code | features | seeds | slow | undecided | over 2 MB | wrong |
|---|---|---|---|---|---|---|
| 03a4309 | all | 19,800 | 214 | 11 | 355 | 68 |
| the first six causes below | no lost disks | 40,583 | 422 | 146 | 499 | 32 |
| eleven of them, and a draft of the new choice of premises | no lost disks, no changes of definition | 40,787 | 239 | 306 | 3 | 14 |
| 1fa9b59 with 6334514 and 2301c96 | all | 33,000 | 402 | 1 | 19 | 15 |

The second and third were cut off by a time limit, after all but 217 and 13 of their seeds. The last four causes were found after the fourth.

## Causes

Each has a case in `lab/cases`. Nearly all are a saving that rests on something which is almost always so.

| what was taken for granted | what it missed | now |
|---|---|---|
| One match binds a name to one real value, so the token can leave that value out | Two heads compute different ones | The token covers the term |
| A worse copy cannot be observed | One that passed before goes on passing, and its verdict goes by its own placements | Its placements are picked |
| A parent's copy is idle if its twin was | The twin had ended before the other children came | Only a twin that lived counts |
| Verdicts change only from the change on | A cell that is tested for the first time has a past | It is judged from the earliest verdict that is missing |
| An erasure's aim is in the row | The insert had been replaced and archived | The row is thawed that far |
| An archived pass is of no use | Its fact came again, and the pass came back in the middle of that work | It gets an end as it is thawed |
| A row with an archive is indexed | The archive had only ends | A row without derivations is listed again |
| Each binding leads on a row that has places | It goes by the index, which lacked an empty row | An empty row takes no places |
| A table matters only through mappings and foreign keys | It binds a placeholder that another table holds | `Namesakes` |
| A trial knows every history that an accused has changed | An alias that no row resolves by | It is read and thawed too |
| A copy is replaced for its first end | A reader sees only a later one | Once for each |
| If an introduction is known, the earlier rows were weighed | It had come with the first binding that followed | That binding always searches |
| What is born after the archive's horizon has no end in it | Its sender had not heard of the end | `End.lastBirth` |
| A gathered head's holder is named by its row's existence | A patch reads none | By its carrier |
| An offer is also made where its facts are spelt | A value that is bound through a name in the key moves with the key | It is made there too |
| A match needs the past of its own rows alone | A placed fact has its passes in the row in which it is spelt | That row is thawed too |

For the archived end we weighed three other ways, without building them. A key for each archived token costs a look-up for each token of each witness. Thawing while the archive
needs an unstable transaction grows with the history in an outage, and misses an end that has become stable. A reliance would make a delete wait for a concurrent insert.

An update used to be logged under whichever existence showed. If that was spelt with a placeholder, and the update took away what bound it, the value left with it. The key
that shows is now preferred. Where the row has no existence there, we could have logged the value under that key all the same. It is refused instead, since three seeds in 20,000 came to that, all with mappings that nobody would write.

## What helped

- The earliest phase in which the engine has other facts than the reference names the cause at once. Comparing only the sets of facts did not.
- Comparing every spell with the reference's, at each quiet phase, flagged 54 more seeds of the third sweep. Most differ only in a binding that changes no table, or in which mapping a failure names, so it is not a checker.
  A few were long campus cases in which a spell starts or ends with another transaction, and those are not traced.
- Switching off one saving at a time, on all open cases, found the offer in a minute.

## Unsolved

In a dispute that swings for several phases, a worse copy can pass by the verdict of the phase before, in the very phase in which a better copy comes back. The meaning keeps it, and it
then binds a placeholder. The engine has left out its new derivation for the better copy's. Seed 104025885 at 2301c96 ends with a row too few that way. In seed 104000660 a worse copy passes for good where the
better one does not, and is lost when both are derived anew. Seeds 104028635, 103013212 and 103002278 also differ in
the middle of such disputes, and are not traced to the end. Keeping every worse copy made four of five such cases too slow to finish. Dropping it from the meaning would make a phase depend on itself.
