# Rows that went back

`OverlappingLossesTest` failed 3 of 400 seeds from 1000, and the known issue blamed peers that recover together. **None of the three needed a recovery.** Other judges then found three more.

| found by | cause | cure |
|---|---|---|
| seeds 1014, 1067 | A sheet's delete and its new insert both waited, and a new line passed them. The delete was freed first, and the line, being later, was held for its parent | The one is held that a waiting transaction of its origin outdates |
| seed 1344 | A row's delete was stuck. Its key was entered again by another route, and deleted, so the old row showed | A row that takes a key needs its origin's stuck end of the old row |
| a black-box checker | A delete takes corrections along, after the row's end. They looked like an update of a hidden row, once anything older of it was held or archived while it waited | Ask what readers saw before the transaction |
| `simulate` 351918, 340381 | A repair does not send what a neighbour has. If that neighbour left, no notice stood for the rest of an unsealed transaction | A repair's stuck last message counts as any change on its link, if there is such a transaction |
| the same checker | A recovered peer let clients in after 20 s, although it knew that it hid what it had shown | It answers 503 until that shows, and names whom it waits for |

For the first I weighed two rules in the gate. One keeps a transaction back if a waiting one touches its parent, which leaves `UNIQUE` open. The other frees a waiting transaction only with its successor, so one absent peer's holds would last as long as another's.
Only the trial of the constraints knows whether the state in between does harm.

My first rule held the outdated one even if it had long shown, and so brought deleted rows back (seeds 1014 and 1350 of a later build). I had rerun only the seeds that had failed. Now only the row that has just changed is blamed in this way.

The last cure reverses [an earlier choice](third-first-read.md), and can keep a recovered campus down for as long as another is away. But a time-out may not decide what a read shows.

## Open
A recovering peer answers another's repair at once, or two repairs would wait for each other. What follows from it goes on in its own repair. So the transactions that went into the first count as whole before they have passed the second.
The checker saw that in one of ten fresh seeds: a laptop's edit was neither shown nor listed while its later ones showed.
