# Answering while a change is taken up

**Problem.** A large campus answered nothing for minutes after `apply`. Three things added up: the API was closed while the engine opened, the engine checked every row first, and the copy for SQL was thrown away whenever the same events *might* make other rows.

| part | what was done | what was not |
|---|---|---|
| Queries | The old copy answers them until the new engine is open. No step is made meanwhile, so it is current | Edits still wait for that |
| The check | `Rechecking` tests a page a turn, and holds all faults in one last step, as before. `apply` returns after that, and a start answers after that, and queries wait for it. At first they did not, as in the figures below, and could read a row that broke the new rule | A new column, foreign key or `NOT NULL` changes what rows show, and is still checked first |
| The copy | `FormerViews` reads each row under both editions. If none differs, the copy and the change streams go on | Sending the differences as a step, which would spare the copy in the other cases too |

One run each on a crowded machine, with 400,000 own rows, gave these longest waits in seconds, before and after:

| change | a query | an edit | `apply` |
|---|---|---|---|
| a new `CHECK` | 4.3, 0.2 | 4.3, 0.6 | 10, 17 |
| a mapping of a parent table is added | 18.8, 0.2 | 13.2, 13.8 | 18, 37 |
| it is dropped | 16.4, 0.3 | 10.7, 12.1 | 16, 31 |

Building indexes in the background was left alone. Speakers, edits and the check all trust an index to be whole.

## Tried: letting neighbours talk while their definitions differ

With the hello's test of editions left out, `aRowThatBothDefinitionsSelectArrivesWhileTheyDiffer` passes. But in 2 of 40 runs of `serial --seed 284 --edits 60 --changes 6` a peer refused an intact frame, and would have hung up for ever. A receiver also works out from its own mappings what to wait for, which those runs do not judge.
A cure needs the newer peer to keep back each wave with something that the older does not know, behind a notice. It was taken back, and the wait stays.
