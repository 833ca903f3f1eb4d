# Tiny networks that take minutes

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** Of 100,000 random networks, 24 used more than five seconds of processor time or 2 MB of frames. Those, six with changes of definition and six older ones were
played with the limits lifted, under counters and a profiler. Given 30 s, 21 of the 36 ended right, 2 were too large for the reference, 2 ran out of virtual time, 11 did not end, and
none ended wrong. Times on the shared machine varied by a factor of three, so passes, adverts and bytes decided.

| kind | example | what it did |
|---|---|---|
| Paths through aliases | 3092579 | 1.5 million adverts for 739 passes, and no end |
| A text that grows on a cycle | 7075779 | 1.8 million adverts, and no end |
| Long witnesses | 3003255 | two thirds of its 2.4 MB were tokens |
| A disputed history that is derived again and again | 3023933, 7097133 | 20,000 to 150,000 passes, two thirds of them void in the end |

## Paths through aliases

Placeholders that meet in a cell, or share a `UNIQUE` value, are each bound to all the lower ones. For one phase nothing holds the worse bindings back, and n aliases
have 2^n paths. If any peer gave ranks, the losers went on passing as carriers for good.

| option | outcome |
|---|---|
| Prune the search to paths that no other outlasts | Keeps the meaning, but a pruned path must be found again when the other ends, and still be told its news (reasoned). |
| A hidden row for what each placeholder resolves to | Polynomial, but loops of aliases do not fit it, and repairs and tracing would have to know it (reasoned). |
| No losers by rank | Alone it ended none of four such seeds in 8 s. |
| That, and every binding to a placeholder waits a phase | Ended three at once. But a binding that replaces another leaves a gap, which [once made rows flap](exchange.md#what-went-wrong). |
| **That, but only an alias's first bindings wait** | The same three: 3092579 made 2,527 adverts. The fourth, 7015288, is now of the last kind. |

A chain that is made in one phase then has at most two links, since its far end is an alias that was unbound.

## A text that grows

`t || '1'` on a cycle of one column counted as a counter, which gets 100 laps. Each lap also invented a row and contradicted an export, which ran its join again.
Running it only if the contradiction is new cut the adverts to 496,000, and did not end in 20 s. A text now gets twelve laps: 11,745 adverts.

## Bytes

A witness had 70 to 150 tokens on eight campuses. Each delivery had a table of its tokens, and each advert a position for each. Now a witness is a bit for each token of a
recent one, and steps within each peer's series for the rest. Ids, entries and placeholders are named once in a message.

| seed | 3003255 | 7039292 | 3088433 | 7024909 | 7202781 |
|---|---|---|---|---|---|
| MB before | 2.36 | 2.18 | 14.1 | 2.01 | 2.31 |
| MB after | 1.06 | 0.80 | 1.32 | 1.73 | 2.25 |

The last two send thousands of messages of a few deliveries, which share nothing. Clocks stay eight plain bytes, since a job's blank is replaced by searching for them.
Naming tables and tags once in a claim saved a tenth of the claims' bytes, and was dropped.

## What is left

The first guess was that some step is quadratic. Several were: each advert was matched against all news of its row, overtakings were cubic, and exports compared every
pair. Mending them made three such seeds 1.0 to 2.0 times as fast, and left a flat profile. The work is real. A seed with `hot_rows` may lose 30 to 80 disks,
and each repair derives the whole history again, in as many waves as its disputes need.

| tried | passes or adverts saved |
|---|---|
| Take in together all waiting messages of one wave | 10% of the adverts on nine seeds |
| All of one transaction, from every link; and with a wait of 300 ms for more | 16%, and 20%. Acknowledgements would have to wait for every deeper wave. |
| Take in the adverts of a delivery by the order of their birth | at most 12% of the passes, for up to 60% more picks |
| Run an export's join again only within the lives that changed | 4 to 18% of those adverts |
| Identify a staged row by one pass for each value | up to a third of unification's adverts, and mostly nothing |
| Two rounds, not three | up to 39% of the passes; it would change what some networks mean |

None was kept. What would help is a repair that keeps the tokens downstream, which [promise 4 forbids](recovery.md#deletes-that-were-lost-with-the-disk), or peers that do not guess
beyond the transaction in dispute, which needs agreement on how far they are.

No slow seed was found to end wrong. With the limits lifted:

| seeds | end right after |
|---|---|
| 7006493, 7052563, 7060237, 7072445 | 15 to 54 s of processor time |
| 7015288, 7204941, 7071821, 7063197 | 107, 162, 205 and 456 s; the last makes 199,000 passes and 8.9 MB |
| 7033238, 10065629, 10061485, whose links allow one small message at a time | 170 to 422 virtual seconds |

Seeds 7043101, 7099789 and 8001517 also ran out of virtual time, and were not played to their end. A sweep after the first and third cure still had 19 slow seeds in 67,000.
