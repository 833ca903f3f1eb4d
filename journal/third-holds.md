# Holds in the third core

## The problem

The set of holds must not depend on the order of arrival, and the 100,000th must cost about what the 1,000th does. The rule is global:
start with nothing held, hold a writer of each fault, and lift what can be lifted. The prototype worked it out only around what had changed, and gave
each standing hold a *footprint* by which it is tried again. That is kept. Three things were wrong with it.

- Holds, footprints, pending serials and parked waves all lay in the heap, and a start tried all holds in one trial.
- Under `strict_order`, each arrival dissolved and tried all holds of its origin. That is quadratic; I read it in the code, and did not time it.
- An oracle that shares no code with it found wrong sets in a few seeds of each thousand.

## Where they lie

| option | why, or why not |
|---|---|
| all in the store | Every event of every fold asks whether it is pending or held. Ordinary work would pay a write and a read for each |
| all in the heap, packed | Still without a bound |
| **holds and footprints in the store; the rest in maps that spill** | Ordinary work never spills. A filter of 512 kB at most spares the look for what is not there |

A spilled map is derived, and is made anew at each start, so it needs no care about crashes. It writes only between turns, because a refused own
transaction takes the batch back. With room for one entry in each map, the scenarios and six seeds of `faults` passed as before.

`crosswalk-lab flat -n 100000 holds waiting`, and the network of `StandingHoldsTest` for the strict case. Each cell is gets, scans and puts for one
transaction at all peers together. The times fell with the count, as the compiler warmed up, and so say nothing.

| | no. 1,000 or 1,500 | no. 100,000 |
|---|---|---|
| a hold in one course | 19.0, 3.0, 72.2 | 22.2, 3.8, 76.2 |
| lifting one | 9.0, 11.2, 49.0 | 9.1, 11.2, 49.0 |
| a hold under `strict_order` | 2.0, 3.0, 23.0 | 2.3, 3.3, 24.0 |
| a transaction that waits for a peer | 13.0, 5.0, 47.5 | 13.1, 5.0, 49.5 |

Under `strict_order`, only the first hold of an origin takes the others with it. A later one is held at once, and is always listed as `row_held`,
since which fault of its own was found would depend on when it came.

## What the oracle found

| wrong | cause | rule |
|---|---|---|
| A corrected transaction stayed held | Lifting was one pass | It repeats until nothing lifts |
| An own insert was acknowledged and then held | A missing parent was tolerated for any value with a route | Only after an undo, and only for a remote writer |
| An own update showed without its edit of a held row, or reached nobody | Only remote transactions could follow a hold | It is held with its own insert. A new one is refused |
| A row vanished that a shown match supported | Hidden matches were one net sum, so the shown end of a held match cancelled another | Each member is counted by itself, and never below zero |
| A whole row was held for a value that it had once had | An insert still "gave" a value that its author had since updated | Such a value does not count |
| The loser of a UNIQUE value depended on arrival | It was chosen from the events in hand, and where the archive ends depends on arrival | The row's whole history is read |
| Shown sheets vanished for a moment when a real id came | The id was bound in the wave that first named the course, and that one still waited | A wave that repeats the row needs that wave |

My first count by members was wrong. It took a transaction for hidden if any of its matches was pending,
so the mere arrival of a retraction changed a row for readers, without a step. Scenarios and `faults` passed; 2 of 160 seeds of `serial` did not.
Whatever decides what shows must be a function of what has been uncovered alone.

One rule is new. Under `strict_order`, a row is held with its insert, whichever transaction lets it through. The other way was to hold that
transaction too, but then a registrar's approval would wait for a bad grade that it has nothing to do with.

## Not flat, or not bounded

- Disturbing an origin's first hold under `strict_order` tries all its later ones again, in one step. So does lifting it.
- A gathered row whose matches are all held, and one of whose matches has ever ended, reads its whole tally for each further hold.
- A start reads every hold and every waiting transaction, and has all waiting ones in the heap until its first decision.
- The stamps of waiting transactions under `strict_order`, riders and stale rows stay in the heap, at some tens of bytes each.

## Open

The events of a counted claim are chosen from all its matches, held ones too. So if a held match was the one that dated the claim or brought it
back, readers can get another value or a needless hold than the oracle does. Seeds 111 and 200380 of `serial` have shown the second.
Ends are told apart by [the starts that they name](third-match-ends.md).

A new code for a course waits with a held regrade of it, since the row under the new key carries only the new grade.
