# Ends that showed without their replacements

The audit of grading week found two wrong reads that the simulator had missed. Exams vanished for an outage when another exam of their course was
corrected, and an older correction replaced a later one for a second after a partition healed.

## Finding them

A standard virtual week takes 30 s and has few corrections that meet. `CrowdedWeekTest` has 12 courses a campus in place of 400, and more corrections and deletes
than new grades. A seed takes 4 s, and 7 of the first 47 had a wrong read. Tracing those and later ones gave these causes:

| seen | cause | cure |
|---|---|---|
| the older correction shows for one step | Its items needed the later one, which was hidden again because more of it was arriving. So only its ends showed. | It waits for that one (`LateParts`). |
| a value or an exam is gone for the outage | An end stops a derivation whoever sent it. The absent peer would have derived the fact anew from the corrected value, and the correction was excused. | No excuse while a changed value takes away what only that peer has supplied (`Losses`). |
| a correction neither shows nor is listed | It was dead at birth by an end of a transaction that showed by an excuse, or was the reader's own. | The reliance says what is owed, and then no excuse counts. Waiting for every own one that is stuck held up connected neighbours. |
| a new faculty shows on a few exams at a time | The first message over a link that was back excused the rest. | A route does not excuse itself (`Detours`). |
| a delete neither shows nor is listed | Its end had reached other exams, which had borrowed their course, and that excused it. | Only an end that takes a fact away is an excuse. |
| late parts show in several steps | They overtook the word that their peer was back. | They wait for the next news of a claim. |
| a row is missing for good | Two premises shadowed each other, so an end was never sent. | A premise that adds nothing is shadowed only by an equal one. |
| the same | A child's value was read with a pass of its parent, which had only a better copy and so archived the pass. | The parent keeps a copy of each fact that a child has. |

The first guess was that a child rests on another child only by a slip in choosing premises. It also does so when a mapping sends it without its parent, and when the sender's
ids keep the parent's derivation in a row of its own. So that cannot be an invariant, and the cure had to be in what is excused.

Letting the ended value linger until the peer returns would need no waiting. It was not tried: a reader cannot tell it from a value that a filter has
dropped. Deletes are left out of `Losses` unless the deleted row is of another subject or of the same table, since promise 4 wants them to take effect in a triangle.

## Judging steps that are not exact

A third of the simulator's steps were not compared with the reference. Three models of what such a step may show were tried on 400 seeds:

| a cell may be as it is | objections |
|---|---|
| without some incomplete transactions, or in a network that never had the absent links | 8, nearly all false: an own edit's local half is neither, and a missing parent holds the whole edit |
| if the absent *peers* sent what they would without those transactions | 4, still with false ones |
| if the stuck *links* did, also with the old facts retracted | 2, and 8 in 2,000, of which none was found to be false |

The last is `ReadsKeepToTheLimit`. It found the late parts and the route that excused itself. Its rule against going back applies only while no gap closes,
because an earlier own edit's echo rightly comes before a later one's.

Two kinds of its findings are not mended. Bindings that an own edit ends go at once, while the neighbours' facts that they rest on linger until the edit is back. And an
excused delete can leave a stuck child without its parent, so that a constraint holds it. Late parts can do the like while another claim is open. Keeping them hidden until the last claim closes
would cure that, and was not tried, since all that needs their transaction would then wait for the last absent peer.

In the last runs, 1 of 80 fresh crowded storms and none of 51 weeks with single mishaps had a finding. The runs before those had 4 of 97 and none of 58, and three of those four are mended.

## An echo that a repair brings

Lost-disk storms went from 9 to 15 wrong in 448 after inventories changed. We suspected that they now withdrew more, but they withdrew less: 36,430 against 42,969 in twelve storms.
Most findings, old and new, were a grade that its origin had deleted and showed again for a step. An own value that comes back under a placeholder must stay hidden until the own delete is complete,
and did so only if an own transaction had brought it. A neighbour's recovery brings it under a repair. With the rule applied to every carrier, nine of the 15 pass.
