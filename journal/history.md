# History from the timelines

**Problem.** An auditor got only a cell's last value. She needs each change, with who, when and why, also after a lost disk, and a row's answer within 100 ms. Grading week must not pay for it.

| option | for | against |
|---|---|---|
| Keep every step for good, with an index by row | It is exactly what readers saw, and when | One more put for each changed row, where there are 8.3, and a second copy of each value. Steps depend on arrival, so no neighbour can give them back: each step would have to be deposited too. Not built |
| Triggers in the SQLite copy | Little code | That copy is thrown away after a crash, and merges steps. Not built |
| **Fold the visible events up to each transaction** | No copy of any row. The same at every order of arrival, and so after a recovery. It reaches back before this release | It is the order of stamps, and not of showing |

## How

A row is a pure function of some items: its spellings, their bindings, and the items that it has moved from. Working out by hand which transactions can change it would repeat the meaning.
Instead `Past` gives the meaning a world that ends before a transaction, and notes the earliest later event in all that the meaning reads. The row cannot change before that one. So a row's history needs no knowledge of fills or renames at all.

By time it needs the reverse: the rows of a transaction. The parts, which holds need anyway, are that index, and `RelatedRows` adds the rows that a fill changes without an event.
The parts fail only for editions, whose events are filed under the transaction with which they are held. Dating those events by that transaction was the first idea, and is wrong: a mapping's start and end then fall together, and its rows never appear. So an edition's rows have an index of their own.

The user and the reason end the log's entry, and so are deposited with it, encrypted. A transaction with neither costs no byte.

## Checked

`ScenarioHistoriesTest` ran once on all 696 playable scenarios, and runs on a seventh of them in the build: each row's entries chain from nothing to the present table, by key equals by time, and every cursor resumes.

## What it does not give

If a late edit with an earlier stamp ends a visit, the exams entered after that stamp were never meant for the host. Their events are taken back and dropped, although readers saw the rows.
[A later decision](kept-history.md) keeps them. Until then it was a known issue.
