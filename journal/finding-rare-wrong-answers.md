# Finding rare wrong answers

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** Of 100,000 seeds, 5 ended with other tables than the reference's and 10 did not show an own edit. At that rate a day of seeds finds a handful of faults, and each shows
many steps after its cause.

| option | outcome |
|---|---|
| More seeds | One wrong table in 20,000. |
| Give every case placeholders, `UNIQUE` rules and foreign keys | 2 in 8,000. |
| After each admission, try all rows from scratch and compare | None in some 20,000 seeds, once the one known gap was closed. It also makes turns larger, which exposed an edit that lost to a value which the docket still hid. |
| **Compare when each entry stands and passes, phase by phase, with the reference** | 10 in 2,000 of those cases, and 8 in 2,000 with `hot_rows`. The earliest difference names the cause. |

Both comparisons reach into the engine's rows, so they were patched into a copy and are not in the lab.

## What differed

Every fault in exchange was a saving that is right for the values, but not for their timing. In a dispute, timing decides the values.

| saving | what it missed | now |
|---|---|---|
| An echo was dropped if a better twin passed | In an alias, or without conversions, it passes in the same phase. A twin that is already free stays so by its echo. | Dropped only if it is equal, or restates a twin that was there from phase 0 |
| A row archived the first adverts of a spell | How a spell began decides whether its entry is free and forceful. | Twins go together, and a late entry keeps its rivals |
| A row archived news that ended none of its adverts | A late advert rested on that token, and was passed on. When its news followed, the archive had it already, so nobody was told. | Archived tokens are listed in the store, and looked up |
| A pass was kept while any advert of its entry lived | A neighbour's binding can turn out to count only later, and no token says so. The pass's own echo then kept it. | A pass ends if it is earlier than its own advert |
| Screening closed a gate again by the position of its news | Screening may fetch archived news, which goes in front. Another item was overwritten, and a deleted row came back for good. | The position counts from the end |
| An export dropped a derivation that an earlier one restates | A contradiction between them lets the later one pass. | Kept while contradicted |
| The same, for an entry that had passed before | It goes on under any shadow, so it needs the derivation that takes over. | Never dropped for a shadow once it has passed |

Keeping every echo was exact too, and left the same four seeds of 2,000 too slow. But a virtual week of 24 peers and 12,000 rows has 7,300 worse echoes, and the rule above keeps 1,700 of them.
Changing the meaning, so that a worse twin never matters, was dropped: a twin may have opened the better one's route, and stopping it would make a dispute of an ordinary case (reasoned).

The third difference led to a fault of the meaning itself. Only a contradiction *strictly* between two statements let the later one through. After one sheet had given a course two
credits, a later sheet that repeated one of them sent nothing, and so did not win. Both ends count now.

In admission, two things were read but not watched: a parent that came and went between two steps, and a hidden row that rivals a loan although no child asks for it.

An undo that a binding had moved could be archived without the marker that it undoes. A marker that a binding brings late changed who had ended a spell.

Three differences were slips of the reference, and two seeds of a checker: an edit may lift a hold that brings back exactly what it removed, and there is then no step to say so.

## Wrong steps

Once the final tables were right, about 3 seeds in 100,000 still showed a step that no whole transactions give, with no fault at all. A seed stops showing its fault when any
timing changes. So a shrunk case is now kept as text and replayed under many seeds, which also tells how often it fails before and after a change.

| cause | cure | its case failed, before and after |
|---|---|---|
| An unsealed insert held a later edit of its row, even one that already showed. | Only while arrivals are screened. | 56 and 0 of 200 |
| News of a transaction on the docket counted as a held end. Before an entry's birth, that leaves no spell to linger. | Likewise: screening notices it. | 10 and 0 of 1,000 |
| A transaction overtook one on the docket that it took for granted. | A second's wait (`journal/large-work.md` at 8910e27) | 4 and 0 of 2,000 |
| Nothing told a peer of a crowd. | [Gossip](crowds.md#how-exact-it-is) | 3 and 0 of 100 |
| An export took a derivation for a repeat, although its copy was behind the gate of another transaction that had brought the same news first. | A repeat is dropped only if the copy opens no later. | `ExportsTest` |

For the first we tried ignoring only the inserts whose end shows. That mended one seed, and the next had an insert that lasts. Asking for an outage, and not for screening, was wrong too: a transaction can stay parked after one, and a deleted row then came back.

## Unsolved

An alias notes from when a neighbour's bindings count (`Row.heardFrom`), and that time has no gate. If an unsealed transaction sets it, the passes that follow are still picked as an earlier one's, and show with it. Seed 21034229 at 1305993
shrinks to four peers and two edits of one row, with no fault, and fails under a quarter of all timings. The final tables are right. The time needs a gate, as adverts and news have. Seed 20012429 at f937073 fails the same checker, and is not traced.
