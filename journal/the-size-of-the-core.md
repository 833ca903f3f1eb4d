# The size of the core

**The problem.** A review of ddbad5c7 found several mechanisms for one job, and set the goal of 60,000 lines for the core, from 66,300. The cures of lost values went the other way. At 3925fc24 it had 73,420 lines.

**The outcome.** The goal is missed by over 10,000 lines. The readers of formats 4 to 9 and their picture, 4,876 lines, are now a layer of their own. That is a move, and deletes nothing.

| lines, with comments | ddbad5c7 | format 17 |
|---|---|---|
| `meaning` | 13,421 | 18,689 |
| `admission` | 11,842 | 13,208 |
| `delivery` | 7,023 | 7,173 |
| `edit` | 3,124 | 4,322 |
| `engine` | 4,081 | 4,606 |
| `replay` | 4,193 | 4,675 |
| the whole core | 66,315 | 71,179 |

## What was done

Each was a commit that changed no behaviour.

- `PeerEngine.turn` has six named phases, and each says why it stands where it does.
- The tests of small numbers have names, such as `Tau.isDated` and `Event.isFromNeighbour`.
- `Seal`, which was a cipher beside the seals of waves, is `HomeKeyCipher`. `News` is `ValueSelector`, and `Strain` is `OwnLoad`.
- `docs/meaning.md` keeps the main rules with their examples, and `docs/rules.md` has the rest.

## What stands in the way

| to go | why it stays |
|---|---|
| `PassedKeys`, `Following` and `TakeOvers` | They serve references that carry no note of their parent: those without a cascade, gathered parents, and the move of another peer's exam. [Earlier logs](references-of-earlier-logs.md) now get their note, which was the first step |
| The editable picture | The review expected 2,000 lines. But a folder can be stored in the middle of its upgrade, with edits that were typed on its picture, and must open whole. So their records, spellings and entry into the log stay, and only the four classes that run an edit could go, which have 620 lines. Offline laptops would lose their edits during an upgrade for that, and the tests of the rest would lose their source of such folders. It was not built |
| The second analysis of a head | `Head` tells delivery and admission whom a stuck row concerns, and `Target` tells the meaning what a match gives. Making them one can change who waits. It was not tried |
| Three of the four copies of foreign-key actions | They are in the picture, the shell and the console, and so save the core nothing. The last two need a dry run in the API first |
| `Claim`, `Cell` and `Change` as sealed types, and a row's presence as one enum | Nearly every cure touched them, and the cures came first |

## Why cures add code

Identity [travels](identity-travels.md), but a row is still *stored* under the key that people edit. So each new number is an end and a start at every peer, and each kind of edit must be carried from one to the other: a correction, a NULL, a delete, a fill, a move and the undo of each.
Most new classes of `meaning` carry one of those. With them `one-database --judge LEDGER` went from one failure in 27 histories to about one in 150, partly by refusals and by edits that it now leaves out, and each sweep of fresh seeds still finds new kinds.

Our wrong guess was that the kinds would run out. The review's measurement still stands: with rows stored under ids that travel, none of 3,000 histories went wrong. What is missing there is a way to make those ids that lets two campuses' entries merge by their number, and part again.
