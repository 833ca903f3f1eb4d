# A host's exam left the other registries when a hold kept its parent

**Found by** the test runs of plain use and of the clients' record.

**How it showed.** South entered an exam of north's student. North then took away what brought the student to south. South held that for the exam's sake and showed both, but north lost the exam.
In a second case south held the renumbering of a course, and west lost south's results in it.

**Cause.** A hold keeps a row in the tables. Rules read facts, where it has ended, so the join on the way back failed.

**Options.**

| option | outcome |
|---|---|
| Let rules read what a hold keeps | A neighbour's rows would depend on this peer's holds, which depend on what comes back. The parent could keep itself alive |
| Never read a parent that a foreign key implies | A child that is held for lack of its parent would leave the peer |
| Not for rows that were entered here | Right, since a delete of their parent is held while they show. But every own row would be sent twice |
| Not for own rows whose parent was derived when they were written | Taken |

**Fix.** Such entries carry a flag, and `plan.OwnRowRules` sends them without their parents. What a mapping takes from a parent, as a course with a surrogate id gives its code, is logged with the row (`log.RecalledRelatives`).
What is made of that is a stand-in, which its own origin distrusts. Otherwise it would come back with a parent, and lift the hold.

**What failed.**

- A stand-in that counted as converted once more stopped at the first neighbour, but began a spell of its own when the parent ended. Home then held its own delete in place of the host's exam.
  It now differs only in its suspects, and a fact with fewer of those covers one with more.
- A logged code that the course no longer has would come back when the course ends, and put the grade under it. So what is recalled for own rows is finished once the cell has had another value.

**Cost.** Those rows reach the first neighbour by two or three derivations, and a value that only the parent gives travels a second time, as a default. The first row under a parent logs its cells.

**Still open.** The row is not sent while the hold lasts if it is itself derived.
Its receipt names that hold, and `arrived` fails (`HeldParentsTest`).

**Tests.** `4-a-hosts-exam-stays-at-home-under-a-held-parent`, `1-a-grade-stays-under-a-parent-whose-change-is-held`, `1-a-hosts-exam-stays-at-home-without-the-ids-that-named-it`, `4-a-hosts-exam-holds-no-delete-elsewhere`, `1-a-grade-stays-under-a-held-parent-that-was-renamed`.
Open: `1-a-relayed-grade-stays-under-a-held-parent`.
