# New keys

A row that has had another key must behave like one that was entered under its present key. A new key is stored as a delete and an insert, and each of these assumed otherwise.

| what went wrong | now |
|---|---|
| A delete spared the copies of a moved row | The exception is gone |
| A rename counted as a later insert, which beat deletes and brought hidden rows back | `Claim.entered` keeps the time of the insert. An exam that an edit gives to another student is still news |
| A delete stayed under the old key | `MovedDeletes` takes it along |
| A cascade made another peer's exam the renamer's own | It is a correction of the key, with the verb `CASCADE` |

**Cascades.** We considered keeping the own copy and forwarding the author's edits to it. That needs a rule for each kind of edit. An own row could already show under a corrected key while it stayed stored under its first, so we let every row do that.
The author's edits then reach it with no further rule, and a move passes relays.

Three things failed on the way:

- Once the author had followed, the reason for its move ended, and it moved back. So a key stays the correction's after the source gives it too, and a ghost goes on giving the reason.
- Passing on every corrected key, also a parent's corrected name, made one seed of `simulate` send 2.6 MB instead of 157 kB. Only a key that was corrected in the row itself is passed on.
- Silencing a ghost that has an heir lost corrections wherever the heir had no match. It now only leaves out what the heir has cleared.

One scenario, `4-a-corrected-title-stays-when-its-exam-is-taken-by-another-course`, had relied on a new id bringing a hidden course back. It now asserts that the course stays hidden, and brings it back by an undo.

## The judges

None of the older judges renamed anything. `lab.register` has three that do, on five shapes of campus: one plain database, tracers, and twins.
At first the one database differed in 5 of 200 plain histories. The tracers and the twins need no model, so any peer may edit any row there.
