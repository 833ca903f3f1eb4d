# Two exams of one campus stay two

**The problem.** A host moves an exam to a key that it sees as free, while the exam's home enters another there. [That never came to rest](bugs/limited-laptops-move-sends-values-to-another.md).
It was played in 600 stories: six networks, natural keys and two kinds of id, either edit first, and then an undo, a regrade or a delete of either exam.

| option | result |
|---|---|
| A laptop's move is a delete and an insert | It was tried first. The exam doubles, and campuses still flip |
| The same, only beside another limited laptop | Not built, for the same reasons |
| Merge them, and let home pass on both births | Not built. One grade hides the other, and a later regrade or delete cannot say which exam it means. Where the move came first they did merge, and its undo then left the host with one exam, which had the other's key |
| **Keep the moved exam back, as a student is** | Chosen. All 600 stories end alike at every peer, or with a listed hold where the mover's exams have ids |

The price is that the move does not show while the other exam is there, also if both campuses meant the same exam. It is listed as a collision, and takes effect when one of the two goes.

## What the first form lacked

| what failed | cure |
|---|---|
| The other exam was stored under another spelling of its student's id | Every spelling of the wanted key is asked |
| On a triangle, the moved exam's copy on the longer route met the newcomer for a round, and the two circled for good | That copy is displaced, as a student's is |
| A card that is made from a student and her thesis followed a new number in two steps, and kept itself back | A row of the mover's own births is no rival |
| An exam was moved back to the key under which it is stored | That counts as a move |
| Both exams followed a new number, and the later one seemed to have come second | One that only follows its parent was first |
| A move that was kept back was withdrawn, which changed no row and so woke nobody. The exam stayed kept back under some delays (`simulate`, seed 7059) | Any input of an exam with a move wakes its readers (`a-move-is-withdrawn-while-it-is-kept-back`) |

A small generator then played 300 stories of 8 to 15 inserts, moves and regrades on four keys, with outages. 29 ended wrong before, and 6 after.
On 200 fresh ones it was 24 and 6; with several campuses entering exams, 8 and 3; and with undos and deletes, 24 and 7.

`rights` fails 11 of its first 400 seeds, against 6 while a laptop's move was a delete and an insert, and 20 with that rule merely taken out. Its laptops now reach the faults of moves that campuses had already.

## What is left

- Two moves of one exam in different columns that have not seen each other can lose one, if either goes back to the exam's first key.
- The undo of a move can merge the exam with one that its home has entered under the former key meanwhile. That is listed as a collision.
- Two offline peers that move two exams across each other's keys can end with different rows, and a false `stopped`. One such story, in which both move one exam to the same course and one enters another under its next key, now merges the two; before, the peers differed.
- A person's undo of an edit is not checked against her rights if a laptop has moved its own exam since (`rights`, seed 111).
- After three moves of one exam, one that is kept back can leave the list of collisions.

The figure of 11 for `rights` was taken with an exception for moves in its judge, which a second reader refused. Without it, 13 of those seeds fail.
