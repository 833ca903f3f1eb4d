# Ending a dispute

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** A value can win its cell and so take away its own support. The meaning ended that after three spells, but the engine guesses its
way through virtual time, and in some networks the guessing did not end. A breaker stopped a row after 64 retracted passes, which made tables depend on the order of
arrival. Of 3,000 seeds, 14 failed and 7 were undecided.

Without the breaker, 57 of 10,000 seeds were slow or never ended. The options were tried on those, without the reference. Times are from a shared,
overloaded machine, so the count of passes was the steadier guide.

## Why guessing did not end

The first guess was an exponential search. Printing the passes of the busiest row showed instead one entry being passed at phase 3, 4, 5, and so on.

- **An export forgot a derivation that was too brief to pass.** That derivation had let the next one start without a wait. Once it was forgotten, the start was
  taken back and made a phase later, which made another brief derivation. An export now keeps what no other derivation outlasts.
- **A wrong guess can outrun its correction.** A pass is ended wrongly at phase p, and made again from p. Its consequences are not back yet, so it seems to
  be stopped at p + 1, and news cannot be taken back. This happened with two mappings and no cycle.

So whatever holds an entry back now does so until the end of a *round*. A wrong guess then moves a whole round at a time, and after three rounds nothing new stops anything.

| option | of the hard seeds, too slow or over 2 MB |
|---|---|
| Three spells of force for each entry, by phases | 41 |
| Rounds, with no force after three; late bindings never pass | 7 |
| The same, but late bindings pass beside the placeholder | 13 |
| The same, with the limit on each entry's spells (2, or 1) and none on rounds | 10, and 17 |
| Rounds, but a better twin holds back for one phase only | 9 |
| Rounds, with exports mended and late entries yielding to worse ones, in tables as in aliases | 2 |
| **That, and a value made from a placeholder takes all the depth** | 0, with two, three or four rounds |

Letting an old winner's end release the loser in the next phase would save a round in every ordinary delete. It was dropped, because the second chase above
would be possible again (reasoned).

Three rounds cost about a quarter more passes than two in a dispute. They leave room for what is no dispute: of 12,000 seeds, 8,652 needed one round, 3,131 two,
25 three, and 192 ran into the limit. A chain of twelve campuses with invented ids needs two.

## Cycles that make values

What was left was no guessing, but a large meaning: some hundred entries, derived again in each round. `Toll` stops such cycles sooner. On 22 hard seeds, never
making a value from a placeholder halved the passes. A table that must refer to itself needs to do that once, so it is forbidden only where the cycle has
several ways to make values. A cycle also makes rows if a key is merely computed *from* what goes round it, which the analysis had missed.

## An echo with another key

| option | outcome |
|---|---|
| Each entry lists the tables that it has been in | Exact, but one entry for each path, in the store and on the wire (reasoned). |
| Use the route of its advert | A row passes on only one derivation, and which one depends on the order of arrival. |
| Drop whatever reaches its origin with a computed key | Misses relays, and loses what a neighbour adds to a row whose key is converted there and back. |
| **Drop its existence at a table that every way from its origin leads through** | Needs no state, and never drops a row that is no echo. |

A peer that gets both spellings by different ways still shows both. A child that refers to the dropped spelling is held for its foreign key.

## Bindings for a row that never was

A neighbour heard of a placeholder's bindings once it had been sent the placeholder, even in a row that a late transaction made void: 3 seeds in 12,000.

| option | outcome |
|---|---|
| Send bindings to every neighbour, or to whoever asks | Shows ids that no mapping selects. |
| Send them only while the row lasts | A clerk's own row would lose the real id when the row that she copied it from goes. |
| The sender remembers each row that it sent | One more write for every row with a placeholder. |
| **The receiver decides from when they count** | It has those rows already, and searches them only when a binding comes or the earliest is made void. |

## Wrong tables after a lost disk

Most had one cause. An alias's default has a computed token, which was the same afterwards, so a neighbour's old news ended the new rows.

What disputes still cost has [a page of its own](slow-seeds.md).
