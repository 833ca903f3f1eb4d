# An exam flickers with another exam of its course (open)

**Found by** the audit of storms, in about one of 200.

**Seen.** While many links are cut, a grade vanishes for some steps (storm 11000332), or a delete that showed is held again for its course's foreign key (13000994, in small pieces).

**Cause.** A peer does not wait for a stuck exam of another student unless it has reason to think that this changes their course (`Spillage.spills`). Its evidence does not prove that. The two storms were not traced to a line.

| tried | result |
|---|---|
| Always wait | Storm 11000332 passes, and `OutageTest` holds 35.6% of the deliveries that lack nothing, against 8.3%. It allows 10%. |
| Wait for deletes only | It passes too, with 23.5%, and two of 800 seeds turn wrong. |
| Wait where one mapping brings a child with its parent and another without | Not kept: the scenario that was written for it passes without. |

Neither of the first two was kept. They make connected campuses wait for each other through most of an outage, and a storm that passes after a change of timing proves little.

**Test.** `OpenStormsTest`, which is expected to fail.
