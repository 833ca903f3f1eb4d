# A host's exam left the other registries when a hold kept its parent

**Found by** the testers of plain use and of the clients' record.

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

**Fix.** Such entries carry a flag, and the rules that already take patches home without their parents take these too.

**Cost.** Those rows reach the first neighbour by two derivations. Rows that an earlier release logged have no flag.

**Still open.** A parent that gives the head something, as a course with a surrogate id gives its code, must be read. The child would have to log a copy of those cells that can be joined
and never shows. The same goes for a child that is itself derived. Such a row is not sent while the hold lasts. Its receipt names that hold, and `arrived` fails (`HeldParentsTest`).

**Tests.** `4-a-hosts-exam-stays-at-home-under-a-held-parent`. Open: `1-a-grade-leaves-under-a-parent-whose-change-is-held`.
