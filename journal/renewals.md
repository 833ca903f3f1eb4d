# Ends that outrun their replacements

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** On three machines under faults, some grades vanished for a few steps, a conflict's winner lost for a moment, and a few sheets showed without one of their edits. The virtual week had
not shown that, since it only took campuses offline. With partitions, one-way cuts and power cuts (`StormTest`: 18 peers, 4,000 rows, 250 edits a second, four overlapping
faults), about a quarter of the seeds did.

The first three traces had one cause. A derivation had lost its witness and had been derived again, and the reader got the end without the replacement:

- The exam by which a course had been sent was deleted. That ended every exam further on. News goes by every route, and the replacement by one.
- The replacement had come round a ring, and rested on what it was to replace.
- A correction rested on its row, and by way of a grade scale on the value that it corrected. An older correction of that value came late.

Gates prevent this while a transaction is unsealed. A claim seals it, so its late messages travel without that protection.

| option | outcome |
|---|---|
| Keep a claimed transaction in gates until its claims close | A hot row gathers hundreds in an outage, and is picked once for each set of them (reasoned). |
| Let the old entry linger in the table | Needs the sender to name each entry that it ends for good. A route that came second would have to send that again, or a real delete would linger (reasoned). |
| Let news act only on adverts of the neighbour that sent it | Ends the short cut that lets two peers of a triangle delete a row (reasoned). |
| Release nothing of an origin while its backlog drains | A time-out would decide a result. |
| **Mark news that renews, and park a step that would lose something by it** | Below. An imprecise mark costs a wait, and no wrong answer. |
| **Let an exam not rest on its course's witness** | [Anchors](#anchors). It removes the first cause for most schemas, and the mark covers the rest. |

A row marks news when an advert that it ends is replaced in the same message, and the mark travels on. `Gaps` then asks what the row would show if marked news did not count
and all hidden adverts were shown.

| with | seeds with a flicker or a split |
|---|---|
| nothing | 59 of 241, on 18 to 42 peers; a few of them false alarms of the audit |
| the mark | 16 of 155 |
| also: a waiting transaction's marked news does not count; an edit of a row whose insert has not come waits | 3 of 177 |
| also: nothing that shows is held again for want of a parent or a value | 3 of 470 |

## Wrong guesses

- We marked the corrections of the third kind as the news arrived. That depends on whether the correction has come yet, so it is now decided when the step is screened.
- The first version took an old grade for missing when a better one showed in its place.
- A hidden advert of an origin's later transaction was taken for a replacement, and a delete then waited for the insert that followed it. Leaving such adverts out altogether split sheets, so they are left out only for that question.
- Stricter screening took the fault test's waits of over ten seconds from 11 to about 38 in 1,000 seeds at first.

## Anchors

A parent row has passes that rest on nothing, and last as long as its existence and its `UNIQUE` values do. In general that would let a cycle keep itself alive. So only a child reads them that
came by a mapping which gives the parent too: that child is itself a reason for the parent, all the way from its origin. An advert that rests on an anchor does not count towards it.

Whether a child came that way is stored with its advert. Working it out from the mapping would go wrong once the mapping is removed, since news is found by repeating the derivation.

Deleting the witness of a course with 500 exams now sends 838 bytes over two hops (`WitnessTest`). In one seed of the storm, witnesses had 12.9 million tokens in place of 17.7 million.

Three things still rest on the witness: a correction by another campus, which travels without its row; a value that is carried from the course, such as its credits; and the course itself.
Swapping the witness under a standing pass would cover those, but two such swaps at once can close a cycle that nobody sees (reasoned).

## Marking by structure

Five of 1,095 storms still failed. Tracing those and five more showed that a mark which depends on the order of arrival has a hole: a relay that hears
the end by one route, before the replacement by another, passes it on as final. It then took away an exam whose own delete was waiting.

| option | outcome |
|---|---|
| Mark every token that an export has chosen, and let each export close its own for good | The last exam's delete would wait for the absent peer of a triangle (reasoned). |
| Mark the end of any joined row that came through an export | The same, for a joined row that is really deleted (reasoned). |
| Show hidden adverts as a bridge between two spells, in place of parking | The tables would depend on adverts whose arrival causes no step (reasoned). |
| **Mark the end of what the carried value implies: its row's existence, and its parents** | Either they are derived again, or the value gets an end of its own. No order of arrival changes that. |

The other failures were holes in `Gaps` and `Losses`, each now a case in `RenewalsTest` or a scenario. One was the reverse of a gap: a renewal showed a row whose own transaction was waiting.

## Torn transactions

Smaller networks found nothing (0 of 285 runs), and neither did slow links (0 of 224). Small *messages* did: with 4 to 32 rows in each, and links that heal one by one, 20 of 224 storms
failed. The usual message has 200 rows, so the same befalls a large sheet. We had expected the jobs to be at fault, and they were the least of it.

| cause | cure |
|---|---|
| A link failed after a sheet's exams and before their courses. The exams lay at the relay, and a stuck course holds nobody up. | Parents are sent first. Waiting for every stuck course would hold the sheet at all campuses (reasoned). |
| The first rows of an enrolment passed for its arrival by a live route. | An edit whose values all came by the stuck link has no excuse. Denying it whenever *some* did would hold a triangle up whenever a peer dies before it acknowledges (reasoned). |
| An express message, or one behind a job, overtook its own origin's. An exam got ahead of its course, and went on under the course's older transaction. | Only other origins' messages overtake. Nothing is lost, since an origin seals in order. |
| All that a row had shown before a waiting renewal was archived, so it vanished. | The history is fetched back to that transaction. |

With these, and a few more holes in `Gaps` closed, 1 of 245 storms in small messages failed, on 12 and 14 peers. It is of the kind below.

## Unsolved: an exam without its course

A relay may hear by one route that a course's witness is deleted, while the neighbour that sent the course has not heard. That neighbour then sends a later exam without the course, and the exam
lies at the relay until the delete has come the other way. No claim names it, so the peers beyond show its sheet without it (`2-an-exam-lies-at-a-relay-without-its-course.scenario`). A correction
whose row an older, stuck correction has ended lies there in the same way. None of these options has been built:

| option | outcome (reasoned) |
|---|---|
| Pass the exam on, since it came with its course | Where the course's origin is distrusted, the final tables would be wrong. |
| Send a course once for each route by which it comes | Sound, as one origin's messages stay in order, but the routes multiply. |
| The origin adds a sequel for each exam whose course has lately lost one | Reaches only the peers that get something else of the sheet, and needs a record for each course. |
| The relay claims the exam from itself, until its course comes | Exact. It needs a rule for closing the claim when the course never comes. |
