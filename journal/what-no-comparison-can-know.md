# What no comparison can know

In each of these pairs, two histories leave `attach` the same input, and call for different results. So no program gets both right, and the manual has a rule instead.

| input | one history | the other | the rule | test |
|---|---|---|---|---|
| No log. (S1, Ann) has become (S1, Bob) and (S7, Ann) | Ann gets S7, and Bob is entered | S1's name is corrected, and another Ann is entered | `attach` [stops](bugs/a-number-passed-on-without-the-log-took-edits-along.md), until the change is taken back and repeated with the log | `AttachedWithoutTheLogTest` runs both |
| Detached. (1, L101, 6) has become (1, A200, 6) | The code is corrected | A reload drops L101, and gives its id to A200 | Held, until the administrator says which | `AttachedKeysTest.afterADetachmentANewIdIsFollowedAndANewNumberHeldUntilItIsRepeated`, `AttachedAgainTest` |
| Detached. (3, Cy) has become (3, New), and its origin has deleted it | Cy's name is corrected | Cy is deleted here too, and New is entered | A new row if most values differ; otherwise listed as orphaned | `AttachedAgainTest` |
| No log. (S1, Ann) has become (S1, Bob) | The name is corrected | Ann is deleted, and Bob is entered | `attach` stops. If some text of the row has stayed, or it has none, they are one row, as any two with one key are | `AttachedWithoutTheLogTest` |
| No log. (S1, Ann) has become (S7, Anne), and there is no id | Both are corrected | Ann is deleted, and Anne is entered | `attach` stops if the peer has an edit or a child of hers that the database lacks. Otherwise they are two rows | `AttachedWithoutTheLogTest` |

A second reader agreed that the tables are the same in each pair, and named two things that this does not excuse. An edit that has not reached the peer, as on an offline laptop, stops nothing, and stays with the old name. And that most values differ is a guess, though neither of its outcomes updates a row.

A third reader, also a model, found that the pairs prove only that no guess is right, and that a stop was still open. It was owed in the fourth row, where Bob got a host's id for Ann, her unshared columns and an offline laptop's edits, unless the peer happened to have something unseen for her.
That condition is gone. The price is a needless stop whenever the only text of a row is corrected without the log. In the fifth row a delete and an insert mix nobody up, and the reader accepted the proof for it, and for a row that keeps its name and some text.

An update across partitions was in this table, until [a trigger told the log](postgres-beside-other-tools.md#an-update-across-partitions).

## A corrected text beside an id

That price was too high for the commonest table, with a serial id, a number and a name. A newcomer draws another id, so a row that has kept its id and its number is the same, unless a reload has started the sequence again. Only the option in bold was built.

| option | outcome |
|---|---|
| Go by the id and the number alone | A reload in the order of the numbers gives Ann's id to whoever has her number |
| **The same, if the tables have their files, and some row is older than the last write of the copy** | A `TRUNCATE` gives a new file, and a `DELETE` of all rows leaves no old one. It stops needlessly in a table of one row, after an update of all rows, and after `VACUUM FULL` |
| Take similar texts for a correction | A guess, which fails for siblings |
| Look whether `n_tup_del` has grown | It would serve a table without ids too. But it is reported late and reset by a crash, and its last value would have to be written all the time |
| Note deletes by a trigger | Exact, but every application's delete would pay for a rare accident |

It is misled by an application that inserts a newcomer with both the id and the number of a deleted row. So it is by a reload without `TRUNCATE`, if `attach` wrote earlier commits into the copy after it, and lost the log before it got there. Both are as rare as a newcomer with the number and a text of his predecessor.
Without ids the fourth pair above stands, and `attach` stops.

## Any other value

Both ways to mislead it were real, and a shared text is not rare: a faculty will do. So the rule above was taken away. A pair that no log has made is now in doubt if any shared value differs, unless its name has a reference. A reference that has followed its parent to a new id does not differ.
The price is a stop after most lost slots and most reloads, with `--pair-by-names` as the way on. Eleven tests of other matters needed that answer. A trigger that notes deletes would spare the stop, and is still the next step if it proves too frequent.

One pair is left. A newcomer with his predecessor's number and all her shared values leaves the same table as a reload of her does, or as no change at all. Every other campus would take the two for one row too, since rows with one key are one.

## A new name while detached

Only the first two were built.

| option | outcome |
|---|---|
| An update, if the key or all else is the same | The first connector went by the key, and a reload overwrote another campus's student. With all else the same, a grade still moved to another course of six credits |
| **Hold it and its children** | Nothing is lost or mixed up, and each meaning has a way on |
| A delete and an insert, as after a lost slot | A correction loses other campuses' edits and unshared columns. And attaching the wrong database would delete every student whose id it also uses |
| An insert beside the old row | A correction doubles the student and her grades, in silence |
| An update if the table's file and its count of deletes are as they were | The counts are reported late, and reset by a crash. Any `VACUUM FULL`, delete or move to another server ends in the hold anyway |

## The time of a commit

A held commit is passed by later ones, and mostly lifts through one of them. An origin's transactions have stamps in their order, so it cannot be dated before those. Keeping them back instead would let one bad grade stop a campus. Giving only its values an earlier age is not ruled out, and was not tried.
A comparison has no time to give: PostgreSQL keeps none with a row unless `track_commit_timestamp` is on, and none at all for a deleted one. So what such a commit has passed [is listed](what-a-comparison-owes.md#a-commit-that-counts-as-later).

## A commit that needs parts

A campus that must hold one part shows the others.

| option | outcome |
|---|---|
| Hold the parts together at each receiver | The cure. A seal would have to name their range, and a hold would have to take millions of rows through its trial, which already exhausts the memory. Not built |
| Hold the commit in PostgreSQL | A hold is kept in the heap, and no later commit would lift it |
| **Stop, until the commit is taken back or `--in-parts` is given** | Nobody sees half a commit unless its campus has said that this is harmless. A bulk update now stops the exchange until somebody looks |

## Keeping the stream, and the peer's id beside each row

A review expected these to replace 700 lines of guessing. They were not built, because they end only one of the three kinds of guess.

| what is lost | the guess is in | would it go? |
|---|---|---|
| PostgreSQL's log | `Pairing`, `KeyTrail`, `DoubtfulPairs` | No. The id would be beside the copy's row, and the question is which of the table's rows that is |
| What a restored or detached database had sent | `OldNews`, `ForgottenSteps`, `Reattachment` | No. The ids are restored or dropped with it |
| The peer's stream | `LaterRows`, `PastMoves`, the comparison of values in `Recognition` | Yes, with ids. Keeping the stream is not enough, since a lost disk or a step too large for the heap ends it too |

The third is about 300 lines. It needs exports and `expect` to carry a row's identity, so it should follow once identities travel between peers.
