# When two rows are one

Two rows are one only if they have one name at the end of one transaction. A deleted row's id and edits never pass to another. Several classes had taken "has had the same name" for that.

| where | now |
|---|---|
| `Mergers` | goes by the names and keys at the transaction's end |
| `Succession` | gives no row the edits of a deleted one of another birth |
| `IdChoice` | keeps an id that has gone on under another code taken |
| `Directory.isSuccessor` | does not bind a former row's id to one that has taken over its name |
| `Transition.displaceLeavers` | keeps copies that are still to leave a key apart from the row that takes it |

They answer at different times and from different data, so no one test serves all. The tests on lives and births are together in `Sameness`, which these call. `Mergers` compares a transaction's drafts, which have no births yet.

**A child's id.** A parent and its child are looked up in the same round, so the child read the id of its parent's predecessor. Letting a choice be revised within its transaction cured that, but two scenarios lost an id that should have stayed.
So the child works out its parent's choice itself. That alone was not enough: for one round the new id had no row, and was bound to the old one.

**A number that passes on.** Another campus's exam says "the student R1" until it hears otherwise. Binding the code to its former owner for as long as it is claimed fails for a swap, in which it is claimed all the time.
Resolving a code by the age of each reference would break the indexes, which go by spelling. So the transaction that passes the number on gives those exams their parent's id. That helps only at the peer that makes it. Elsewhere it is [held](passed-keys.md).
