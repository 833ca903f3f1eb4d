# Recalling what no edit has logged

A host's correction goes home by cells that end with the visitor's enrolment, such as the code of a course with a surrogate id. At first only the commit of the correction logged those. That left out every correction
that is older than its rule, or that the host only relays.

| option | outcome |
|---|---|
| Home keeps a copy of a patch that has once arrived | On paper. An undo or a withdrawn approval could no longer take it back, and a lost disk at home would lose it |
| Address the patch to its origin row, and not to a key | On paper. It needs an index of all own rows, and helps neither across a relay nor where the value needs a maximum |
| Let rules read a cell's last value after its end | On paper. Ended facts are archived, are not supplied after a lost disk, and come or not by the order of arrival |
| The third campus sends the code along | On paper. It may not have all that the host's rule needs, and old corrections gain nothing |
| **The host logs it, in a transaction of its own** | Taken. The meaning stays a function of the logs, so the reference model, deposits and recovery needed no change |

Admission tells `LateRecollections` of each row that it has looked at. Those with a patch or a recalled cell are listed on disk, and the next turn logs what they lack, for 200 rows at a time. All rows of the tables concerned are gone through once when the rules that recall have changed,
and after an upgrade or a recovery. A row that has gone is recalled as it was last, so a correction that had already left home comes back.

A patch of a parent used to meet only what its own transaction had recalled. It now meets what was recalled since, of values that are no later than itself.

## What failed

- Following a cell to its new value recalled the patch's own echo, as when a resit comes back as the mark. The resit then no longer carried, and home lost it. Echoes are left out.
- Recalling each fact only once was to make sure that this ends. But an undo brings a fact back, and a corrected id gives it another value. The limit is now 100 times for a fact.
