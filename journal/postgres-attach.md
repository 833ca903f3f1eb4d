# Attaching a campus's PostgreSQL

A spike had run against PostgreSQL 15 and 18, and bent three promises. It took back about 120 commits in 2,000 racing statements, let a delayed write override a higher-ranked value, and could only stop at a lost slot or disk.

## Which side has changed?

| option | result |
|---|---|
| Values from the log alone, as in the spike | Needs `REPLICA IDENTITY FULL`. Without the slot, two differing rows do not tell which side changed. |
| A base copy of each table; keys from the log, values from a snapshot | Built first. Only a row's last state is known, so one busy row joins all commits. An arrival also moved the base under an unsent write, which then seemed to have seen it. |
| **A base copy, and values from the log** | Chosen. The base gives the old row and unchanged TOAST values. A first copy, a lost slot, a `TRUNCATE` and a rewrite are one mechanism: a new slot, and the difference between its snapshot and the base. No trigger, and no change to the campus's tables. It costs a second copy of them. |

An arrival locks its rows and then reads the log to a marker, as in the spike. After that the table equals the base, so no three-way merge is needed.

## What the author saw

`as_of: event` was the plan. But events are gone after a long stop or a lost disk, just when commits are most delayed, and the core does not know in which step a cell showed.
So a commit names the values that it replaced (`expect` with `or_merge`), and the core records only those as seen. No stored record changed.
It cannot tell a row from a later one under the same key. A stamp could, but a row that is gathered from children changes its birth while it stays, which might orphan good edits. That was not tried.

## Where a refused commit waits

Logging it at the peer as held would hide it there, and PostgreSQL, which follows the peer, would take it back. So it waits in PostgreSQL, and stays in force there. The same class holds what PostgreSQL refuses;
in the first build one duplicate value stopped all arrivals. Unlike between peers, trust does not settle a clash of `UNIQUE` values: somebody must.

Wrong guess: that it is rare for an application to insert a student between her id at the peer and her row in PostgreSQL. Two databases entering the same 150 numbers, at 60 commits a second and with crashes, ended with 37 and 77 holds.
Taking such an id back (`EarlyIds`) left 0 and 4, all from one parent that was deleted under a new child.

## A lost disk

Confirming the slot only as far as two disks have the commits fails if the slot goes too. The outbox keeps them instead, with the ids that were given and what other clients entered at the peer, until `on_one_disk` has passed them.
Asking for the receipt of each at a restart walked all their rows; now only the latest is asked.

## Not built

One transaction at any size. The peer runs an own transaction in its heap, so parts in the API would only move the limit from 100,000 rows to 300,000.

## Speed

The peer is the limit. Of 108 samples of `attach` under load, 80 waited for a commit's answer. It used 45 µs of processor for a changed row, and the peer 160. So its one thread was left alone.
A backlog was first cut into 16 transactions at each try to reconnect, which left 1,342 small ones after two minutes; the number now counts those that wait.
Giving 38,000 ids took 66 s at 500 a transaction, where the peer spent a third of its samples on attempts that it then began anew as large commits, and 53 s at 125 (one run each). The rest is mostly the look-up of bindings.
[The manual](../docs/postgres.md#speed) has the figures.
