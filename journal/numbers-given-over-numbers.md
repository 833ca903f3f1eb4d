# Numbers that are given over other numbers

**The problem.** After [the races](numbers-that-race.md), seven known issues were left in which a new number met an id, an undo or another peer's number. One was a cure that had been [taken out again](taken-out-again.md).
Each was traced by printing every event of its rows. None needed a refusal.

## The seed that never flipped

`TakenKeys.lessTakenName` had been limited to own rows because seed 1 of `nested_ids` did not end with it. We had taken that for a name that flips, and tried five narrower conditions.
One line of output where the name is taken showed that **it is never taken in that seed**. Only the search for a rival was dear, in a seed that was near its limit already.

| seed 1 of `nested_ids`, whose limit is 200 | million iterations |
|---|---|
| fdfa3405, for own rows only | 178 |
| for all rows | over 200 |
| and no merge unless another insert of the same peer is listed under the name | 253 |
| and a speaker's step merges a row of several parts once, and keeps its earlier moments | 183 |

Each was run once. The seed's cost seems to have two modes, which depend on the timing: 161 at 562441ad, 256 at c8b53eb1 after a change to what messages rest on, and 165 at 38bf5431 with one more commit.
So the third line may be the dear mode, and not the search alone. Keeping a step's look-ups in `Reading` turned that 165 into 246, and was dropped.
**Any change of timing can put this seed over its limit.** Two fifths of the work are in `Tables.row`, mostly for the ghosts of one renumbered student, which all speak again in every round.
It has [since been made cheaper](fifth-cost-of-a-row.md#rows-with-many-former-numbers), but one timing in five sends more than the test allows.

## Three causes

**An edit repeated a number that was somebody else's.** Its author's undo could then no longer reach it.

| where | now |
|---|---|
| A new id took a returned number along as home's own | It takes the own number, and the correction follows the row like any other. An id is then no longer taken for the time of the number (`CorrectedKey.asNumbered`, `Merge.givenAt`) |
| The undo of a home's number wrote the host's earlier one again | It writes nothing, since the host still returns that. So a key that the row has gone back from keeps returning its number, unless that is taken |

**A state that lasts for one round or one hop was taken for a fact.**

| what was believed | what happened | now |
|---|---|---|
| A row under a corrected key stays there | A swap was kept back for a round, and an exam went to the other student | `TakenKeys` asks where the row is stored |
| Two rows under one key are one | In an undone swap they are for a hop, and one's corrected number went to the other's home | A correction that was made for another entry, before this one came, is not sent for it |
| A copy under a former key has stayed behind | It was only displaced, and the row lost all edits under that key | `Sameness` tells the two apart |
| A copy on a longer route has the later parent | A move had been undone, and the exam stayed with the other student | `OutdatedCopies` drops that parent |
| A code without a row is free | An undo had brought its row back, and the filled id was lost | The code keeps its id |
| A relay's key was inserted | It was an undone correction, whose home was away | The name from before shows |

**The past of an item was read as its present.**

| what was read | what happened |
|---|---|
| An own insert that a move had ended, under a key to which the row came back | The row counted as deleted when it left again, and its copies were buried |
| A ghost's name at its last moment | An undone number went on going home |
| An own row without its earlier keys, when it got a corrected one | A late correction of her name was lost |
| The parent that an undone move had chosen | The exam stayed with the number's next owner at the other peers |

## A name that only a child brings

A mapping of exams to a peer with ids must name the student. If no mapping from the same peer states her, that name is a support, and a row that its host had renumbered made way for it.

| option | result |
|---|---|
| A row never makes way for a bare name | Not built. A host may renumber a visitor just because another campus's student has that number, whose exams would then go to her |
| Refuse the number | Not built. A number that goes nowhere is the host's own business |
| The name carries the note of the reference, in `Cell.parents` | Counted claims drop it, and mappings would pass it on as that of a reference |
| **The name carries the parent's birth in `Cell.saw`** | Chosen. No mapping passes that on, and no stored form changes. Such a name neither starts a row beside that entry nor competes with its number |

## An id that a late row takes away

In seed 40035 an offline laptop enters a course and corrects its code, and its campus then enters another under the first code. We had read that as two entries that are one. They never are.
A third peer shows the campus's course with the code's first id, and an exam is written for that. By the order of stamps the laptop's course has taken that id along.
The exam named its parent's birth, but only a row that had had another name was listed by birth. Now a row that comes after another under one code is listed too.
Asking the directory from each child was not built, since it adds a read to every exam.

## The undo of a passed number is refused where two rows could meet

Seed 40122 had been listed as rare, and as needing ids. It is neither. We drew small histories of two students, up to two earlier numbers each, one swap or passed number, and its undo.
Of at most 500, 12 lost a student, an exam or an id, three of them without ids, and none on a pair or a line. In all 12 the swap itself was right, and so was typing the numbers back.

| the undo is refused on a circle of peers, if | left wrong, in a fresh draw |
|---|---|
| the taker's number had been corrected | 6 of 515: five on one-way rings, one where the giver's had been |
| either number had been, or the taker's home is far round a one-way ring | 1 of 300, with a laptop as the home; three more were wrong before the undo |
| **either number had been, or the taker's home is beyond a relay** (`PassedNumbers`) | none of those 19 |

That also refuses undos that would have gone well. `an-undone-swap-leaves-a-corrected-number-in-a-triangle` is one, and now only shows that the swap stays whole. The ledger lets these be refused.

## Wrong guesses

- An undo of a value was first also logged under the row's later keys. That ended the echo, but nothing there had the value before it. `UnansweredUndos` already knew that value, and had only missed rows that follow a parent at this peer.
- A relay's key first counted as undone whenever it needed an own transaction. That showed a hidden course under its first code on a ring.

## Results

| seeds that differ, of `one-database --judge LEDGER` | fdfa3405 | now |
|---|---|---|
| `--without SHARED,FLAT --with OTHERS_NAMES --seed 30000 --seeds 400` | 30045, 30254, 30309, 30346, 30353 | 30212, 30254 |
| `--without SHARED,FLAT --with OTHERS_NAMES,IDS,UNDOS --seed 40000 --seeds 300` | 11 | 10. 40026 and 40107 have gone, and 40122 is new |

The last column includes other work of the same day, with which 30212 came. 40122 shrinks to the first history below, which fails at fdfa3405 too. Of the nine others of that row, only 40035 was read.

## What is left

The five cases that stood here are [cured or refused](numbers-that-are-refused.md), and `PassedNumbers` no longer has the conditions above. One remains as a design:
leaving a number a correction when its row gets a new id (bc0790a7) lost it on a square, where a relay flipped between the two numbers (`a-new-id-keeps-a-number-from-the-far-side-of-a-square`).
So a number from beyond a relay, among peers with a circle, is taken along as home's own. Its author's undo would not reach it, and is refused.
