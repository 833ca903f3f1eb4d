# Parents that have ended for mappings, and not for readers

Four tests said that 0487a0a was right where this core is not. All four are about a parent whose delete mappings have read, while somebody still sees the row.

## The lecture beyond a held delete: the test was wrong

South holds the office's delete of a course, for its own lecture. A mapping joins the two and gives west a lecture. `HeldParentsTest` wanted it to stay at west. The scenario `short-a-held-withdrawal-is-passed-on` has the same shape, and wants it to go. The promises say:

1. "A relay whose own constraints hold a transaction still passes it on."
2. "Deleting the source row, or a row that a mapping joined it with, retracts it everywhere."
3. "At a peer that holds the transaction which retracts it, it lasts until that hold lifts."

The course is a joined row, and west holds nothing. So the lecture goes. The only difference between the two is that the lecture's mapping takes no column from the course, and the second line makes no such difference.
The test now expects that, and that the lecture returns with the course. A mapping that is not to depend on the course can leave it out.

## A delete from before a mapping

A new mapping sends nothing that had ended. So a late delete took the student back as if she had never come, there was no remover to hold, and the target's own card was held.

| option | why, or why not |
|---|---|
| The source sends ended rows, each with its end | It leaks every deleted row |
| The source remembers what it had sent | What it says would depend on arrival, and be gone with its disk |
| **The target logs the parent, with an end that belongs to the delete** | It is an input like any other, and the usual rule then holds the delete |

It logs that whether or not there are children, since one can be entered while the delete is still hidden. Without an edition, a late delete that takes back what a later transaction had let through still holds the child.

## A mapping added under a held delete

The source shows the student and her exam, and sent only the exam. I first meant to let the ghost look for children. That makes every foreign key an index that wakes speakers, and misses grandparents.
The source knows what it shows, so it logs that at the edition, and the new mappings give the row for one hop.
The first version ended it under an edition's stamp, which is older than the exam, and so the target still held the exam. The end now belongs to the delete.

## An exam in a course whose delete is hidden: open

What a mapping within the peer would make of that exam is missing while the course still shows. In the order of stamps it never exists. Showing it would need a second derivation, on what readers see, and would still be wrong once the delete is held.
Promise 2 allows the read ("need not be the serial result of some set of transactions of different origins"), so I have not built that. `HiddenDeleteTest` keeps its mark.
