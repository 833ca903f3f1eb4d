# The promises that this round adds, and who checks each

The last list of promises was made at 5f680421, with 41 lines for the contract. Since then the contract has gained some sentences, and its open questions about who a row is have been ruled on.
The earlier judges had passed while grades were lost, because they left out the very edits that went wrong. So each new promise stands here with the check that would notice its breach, or with none.
The list was drawn up by somebody who wrote none of the peer's code.

`LEDGER` is `one-database --judge LEDGER`, with the feature in capitals. `term` and `week --renumber` are commands of the lab. [Why they are as they are](judging-by-what-the-author-saw.md) has its own page.

## Who a row is

| | promise | checked by |
|---|---|---|
| I1 | A new number or code is an update at every peer, whoever gives it. The row keeps its id, its unshared columns, its children and everybody's edits. | `LEDGER` (`NAMES`, `OTHERS_NAMES`, `IDS`); `term`; `week --renumber` |
| I2 | A child belongs to the parent that its author saw, and follows its new number, seen or unseen. Nothing is held for that. | `LEDGER` (`OUTAGES`, `REUSE`, `SWAPS`); `term` |
| I3 | A campus's own exams follow an arriving number, where the foreign key cascades or goes by id. | `LEDGER` (`ONE_WAY`) |
| I4 | A new number that would reach a peer which keeps the row under the old one is refused, naming that peer. | `LEDGER` accepts a refusal or an update, and nothing else. It does not read the message |
| I5 | Rows with one key are one row. If one of two campuses renumbers its entry they part, and others' edits stay under the old number until the last one follows. | `LEDGER` (`SHARED`) |
| I6 | A student whom one school deletes and another enters is the same student while her delete is held. Only an origin's own reuse of a number makes a newcomer. | No random judge, since these allow no hold |
| I7 | An undo of a NULL or a delete brings back what showed, corrections too, or is refused. | `LEDGER` (`UNDOS`, `HIDING`); `regrades` |
| I8 | An own row that joins a deleted parent leaves the peers beyond, also while its campus holds that delete. | No random judge |
| I9 | Twin ids never merge two rows in silence. | No random judge |
| I10 | History follows a row through a new key or a filled id, and names who entered each value. | No random judge plays new keys against history |
| I11 | A correction that has reached its row's origin stays there when the visit ends. One that a laptop made before it heard of that end still gets there. | `term`; `LEDGER` (`VISITS`) |

## Waiting, limits and accidents

| | promise | checked by |
|---|---|---|
| W1 | A wait never names a connected peer, outlasts its cause, or goes unlisted. | `faults` (`WaitsNameAbsentPeers`, `WaitingEnds`); `term` (`overtaken`) |
| W2 | Nothing shows that was made from a transaction which is still hidden there. A time-out decides who waits, and never what a read shows. | `faults`; `term` (`split`, `row without its values`); `week --audit` |
| W3 | No query fails, no peer runs out of memory, and no edit takes over 10 s between connected peers at the brief's load. | `week`, at the full size only |
| W4 | An `apply`, `restore` or `attach` that cannot be sure changes nothing, says why, and names a way on. An upgrade is not refused for a hold or an absent laptop. | Their own tests; no record |
| W5 | A limited laptop may change what was within its rights in what it had been sent. Nothing later takes an accepted edit back. | `rights` |
| W6 | Stored data of every release opens whole. | `EarlierReleaseTest`, `UpgradeTest`, `UnfinishedWorkTest` |

## An attached PostgreSQL

| | promise | checked by |
|---|---|---|
| P1 | One commit is one transaction, and changes of different rows are not netted by key. | The connector's own tests; no record |
| P2 | A row is the same row only if the log says so. A key that now stands for somebody else is a delete and an insert, or a stop. | `RandomAdministrationTest` |
| P3 | A newly shared column, or a database that is attached again, enters only what its applications have written. | The connector's own tests |
| P4 | What `attach` cannot follow, or would harm, is refused when it starts. | The connector's own tests |

## Promised, and not yet there to check

The contract also speaks of `erase`, of `history_days` and of values that are made final. This record has no check for them.
