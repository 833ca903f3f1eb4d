# A head that only names a parent

To refer to a student by an id, a mapping of exams needs `student(id: s, no: n)` in its head. That head was a support or a return like any other, so each exam sent a second, nameless copy of its student round every cycle.
Ten of the testers' finds came from it: chases that stopped, deletes that were held, and corrections that were taken for echoes.

| option | result |
|---|---|
| Drop the head wherever the sender has another mapping to that table | It cured the ten. Two scenarios failed, in which the other mapping lacks that parent, and a new exam no longer brought back a hidden parent |
| Let the receiver make the parent while a child needs one | Not built. Every child would have to watch its parent at the receiver too |
| Drop it also wherever the child only returns | `three-origins-on-a-ring-share-a-course` failed with a needless hold |
| **Drop it where the other mapping provably gives the row** | It cured the ten, and no scenario failed |

`Cover` is the proof: it maps the other mapping's body into this one's and the parents that its foreign keys promise. Where it rests on such a parent, the sender looks that up.
If the parent was never there, is hidden there, or is distrusted somewhere, the head states the row as before.

What is left of the head is a *request*, counted for all children together. It makes no row. It only brings back one that the receiver has hidden, if the delete did not know that child.

A head that no other mapping covers is still a full support, since nothing else gives its row.
