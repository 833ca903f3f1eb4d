# Taking a row over

A new key for another peer's row is a delete and an insert. If the origin accepts the delete, a regrade that the mover had not seen has no row left.

| option | result |
|---|---|
| The new row keeps the old one's birth | Format 13 did. But rights, waits and returns read a birth as naming the row's author. It was safe only for a row with one route and no new value, and even then a row that moved back met its own ghost |
| The move is a correction of the key, as at a campus with ids | Not built. The exam would vanish at the mover if its new student is outside a visit, and a rank could stop it half way |
| **The new row has its own birth, and the old one's identity** | Edits, ids, history and the change stream follow the identity. Authorship follows the birth. The five conditions of the first option are gone |

The identity is the value of the row's support, which had always been `true`, so no encoding changed. `one-database` now lets a campus rename others' rows. With that, 11 of 300 histories differed before the change.

The moved values keep their ages, or an unseen regrade would lose to them. That uncovered two faults which the later stamp had hidden: a newcomer merged for some rounds with a row whose delete was on its way to its origin, and an undone NULL cleared the moved value.

Leaving a third peer's correction out of the moved row let its undo work. But the correction was lost if the origin had deleted the row unseen. So it is entered again, and that undo is refused.

## A swap that home does not accept

A host swaps the numbers of Ada and Bob, and their home does not accept its deletes. An update of a key is a delete and an insert, home keeps both rows, and rows with one key merge. So every outcome that takes the edit puts Bob's name on Ada's record, above all that the host never had.

A hold at home would not do, since mappings read through it: home's next regrade of Ada would enter Bob's exam at the host. Swapping back by hand leaves that regrade under the wrong number too. So the edit is refused, with the advice to make it at home.

## A student who is entered again

Home deletes Ada, who has another campus's exam, and enters Ida under her number. Either Ida is a corrected Ada, or she is a newcomer. Both stories have the same inputs, and promise 5 gives them the same tables.
If the hold lifts, the newcomer has Ada's grade and nothing says so. If it stays, somebody waits and is told why. Promise 2 lifts a hold "when the parent arrives", and a later row that reuses the key is not that parent by promise 4. So it stays.

Home can lift it alone, by entering her as she was and updating her (`4-a-student-who-is-entered-again-lifts-a-hold-only-as-she-was`).
