# What a comparison owes

A comparison stands in for PostgreSQL's log or the peer's stream. It had dropped three things that those tell. Only the options in bold were built, and none was timed.

## Which row a restored database has moved

**Invariant.** What a restored database has sent before is not sent again.

Seed 6022 of `RandomAdministrationTest -Dattach.longStops=true` swapped two students' unshared columns. Its backup had a reload that passed all ids on, and that had been sent since. Without the stream, `OldNews` read the history of the new key.
A key that passes on is an update there, whose key does not change, so no forgotten transaction seemed to have moved the row. The ids were passed on a second time.

| option | outcome |
|---|---|
| Stop, until the ids are put back | The reload may be in the outbox already, and taking one back by hand is a second accident |
| Make steps of the history, and use the code for the stream | The cure for the whole kind. The history has no births, so it waits for exports that name a row's identity |
| **Follow the row through the history** | `PastMoves` did that already for waiting edits, and now gives the changes on the way too. If a second reload was sent together with the first, the peer has never had the backup's key. So a forgotten move is followed from where it began |

That cured a test of own rows, and the seed still failed. The history had no `moved_from` for a row that took another's key by a corrected id, since such a row has no event of that. It listed a swap of filled ids as updates of two rows, for every reader. `Moves` now looks at those too.

Seed 6015 was another fault. The history found a visit under its guest's new number, but the peer then did not know it by its values, since another row had had that key. A row that has had all the values is now named as it is.

With long stops, 50 of 51 further seeds then passed. In seed 7010 a guest lost her unshared column, which was set aside. The likely cause is that she got yet another number during the comparison, and a test shows that this does it: the history led further than the copy of the peer's tables.
A row is now followed only to its last state that the copy has. Long stops were then turned on for every run of that judge, and off again: on an overloaded machine seed 1 failed.
A student was deleted at north and a newcomer got her number while south's stream was too old, and the newcomer's exam got the deleted one's unshared remark at south. That is [traced and cured](bugs/a-held-difference-passed-unshared-columns-on.md), and the judge has long stops again.

## Which rows were one transaction

**Invariant.** A refusal holds a transaction whole. Both comparisons halved their rows until the refused one was alone.

| direction | option | outcome |
|---|---|---|
| out | Group rows by `xmin` | A deleted row has none, a later update hides it, and each subtransaction has its own |
| out | **Hold all** | As was done for a reload. Other commits wait too, and are listed |
| in | Hold all | One long text would keep back a week of arrivals, and so would any old hold at each comparison |
| in | **Join rows by the transactions in their histories** | One request for each row, and only after a refusal. Rows whose history has ended are all held together |
| in | **Stop, if they are too many for one hold** | Not for a row that was held before, or a large import elsewhere would stop every campus with an old hold |

## A commit that counts as later

A commit that was held or compared gets the stamp of its sending, and beats an edit that was made in between.

| option | outcome |
|---|---|
| Give its values an earlier age | A compared commit has no time. And the core names a cell's age in 220 lines, many of which take it for the stamp of an event |
| Hold it where it meets a rival | The rival may be on its way. And PostgreSQL logs no change if the same value is written again, so its author could not insist |
| List the rivals that the peer shows when it is sent | It misses the commonest case, a peer that has been stopped and is only just hearing from its neighbours |
| **Ask the history of each such row, at doubling intervals** | A late edit stands there where it was made. It costs a row in `crosswalk.late`, and at most 100 requests in two seconds. Ranks are not looked at, since other campuses have others |

At first it missed an edit that had put back the very value which PostgreSQL had. That is now listed if the history shows the value leave and return. The database may have seen both, so this is sometimes needless.
It leaves out an edit that loses by rank at this peer anyway, which `arrived` and the console's Conflicts name.
