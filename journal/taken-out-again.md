# Cures that were taken out again

**Problem.** Several lines of work changed the core's meaning side by side. Each ran the tests that it thought it could touch. Together, at 36ea920e, they failed six tests that none had failed alone, or that nobody had run.
Building six commits at once, and playing the failing seeds on each, narrowed most of them down in minutes.

| what failed | cause | what was done | what that leaves |
|---|---|---|---|
| `PropertiesTest`, on `addresses`: a student who was deleted and entered again got her old address | f2393220, by which each entry of a merged row carries its own values. It had also leaked losing values to limited laptops, which 3a0785f9 stopped | Cured: an entry carries no correction that had lost before it was made | |
| `SimulationTest`, `key_reuse`, seed 3: a hold was missing | Between f28db875 and 21ab9721. Taking out a49dd24c, which held no living child for a parent that had come back, mended it | Taken out | Its scenario still passes. The needless hold that it was written for may be back in other histories |
| `SimulationTest`, `nested_ids`, seed 1: traffic did not end | `TakenKeys.lessTakenName`, on rows that are not the peer's own | It was for own rows only, and [is back for all](numbers-given-over-numbers.md) | Until then, a host with ids showed two students as one if it had given one the number that home then gave the other |
| `SimulationTest`, `contests`, seed 23: a hold could be lifted | The oracle had stopped demanding a hold for a child that stays with its author's entry when two part, and so also forbade one | It allows that hold again, as at 7673e4d9, and does not demand it | The engine holds a new number there, which the contract does not need |
| `ScenarioHistoriesTest`: history lost an exam's entry under her old number | The patch by which a child follows a late number rewrites the child's own transaction, and `LossFinder` looked only for later ones | Cured | |
| `RandomAdministrationTest`, seed 1, once | [Not traced](what-a-comparison-owes.md) | Long stops are drawn only on request, as at 7673e4d9 | An unshared value can pass to a newcomer |

## Regressions that stayed at first

Both come with 4058c19a, which lets entries part. It also builds the refusal of numbers that cannot reach everybody, and with it `LEDGER` fails far fewer seeds, so it stays.

- `rights --seed 900074 --seeds 1`: a regrade also lands on a second exam. It has [been cured](entries-that-part.md#a-second-pass) since.
- `simulate --only 780016`: a hold was missing. It has since been [cured](holds-that-were-missing.md).

## A wrong turn

We first took all of f2393220 out (36cd222e). That broke ten histories, `PictureTest` and `AttachmentTest`, whose student was doubled; we took the last for a race, wrongly.
Compiling the earlier form of each of its sixteen files against the built jar, and playing the seed on each, named the culprit in half a minute. That should have come first.
