# Weakened promises

A reading of the manual of 5f680421 found 20 places where it promised less than the contract, and 22 that were weaker than at 0487a0a. This is where each stands, by reading and by the tests that are named.
"Open" means a line in the [known issues](../docs/known-issues.md). **"Unsettled" means that it is neither restored, nor has a failing test or a proof.**

## Less than the contract

| | about | restored | open, or a limit |
|---|---|---|---|
| 1 | loss | Twin ids are listed as a collision | Unsettled: an upgrade beside a retired campus. A limit: all keepers lose their disks |
| 2 | privacy | Former values after a put-back, and after most recoveries | Open: `AddedByAnEditionTest`, `OtherSchemasOfLaptopsTest`. Limits: the two cases of [security](../docs/security.md) in which promises conflict |
| 3 | wholeness | A delete that a laptop must accept | Unsettled: other returns from a laptop, and own echoes, are steps of their own |
| 4 | listing | A killed hub, overlapping recoveries | Open: `OpenWaitsTest` |
| 5 | holds | A laptop's refused delete | Promise 2 asks that what is made from a hidden transaction waits |
| 6 | own edits | Undos and small transactions are not held at once; `RegradesUnderFaultsTest` | Open: large ones, and the refusals that are listed |
| 7 | support and convergence | | Open: `JudgesTest`, `edits-race-on-cycles-that-contradict-each-other` |
| 8 | corrections | | Unsettled: a withdrawn approval or a failed filter takes one back |
| 9 | absent peers | | [Allowed waits](what-a-wait-may-be.md). Open: a bulk load |
| 10 | ten seconds | No query failed in [six short runs](full-size.md) | Open: edits at the full size |
| 11 | stalls | Live edits and queries beside a laptop's backlog | Open: `TurnsTest`, ids in bulk |
| 12 | live change | Queries during a new mapping | Open: `OpenChangesTest` |
| 13 | PostgreSQL | Commits are held singly; trust in `UNIQUE`; reused and corrected keys | Open: `MergedEditsTest`. Unsettled: ranges in `init`. Deferrable keys are refused, and a lost slot is [compared](what-no-comparison-can-know.md) |
| 14 | requests | | Open: `OwnLimitsTest`. Unsettled: a repeat at a restored peer that is offline |
| 15 | streams | | The interface names only transactions whose effects show |
| 16 | people | An altered laptop is bounded | [Limits](rights-of-laptops.md). Unsettled: what reasons and timing tell |
| 17 | history | Late edits and dropped rows stay listed | Open: `KeptHistoryTest` |
| 18 | trust | | A limit without signed values |
| 19 | recovery | | Open: `TransactionsInRepairsTest`, `OpenLimitsTest` |
| 20 | cycles | | Unsettled, though `status` reports each stop |

## Weaker than at 0487a0a

| | about | stands |
|---|---|---|
| 1 to 3 | checks on a neighbour's frames | Restored where no honest frame can fail them, with [proofs](checking-a-neighbour.md). Unsettled: whether the sender has named a placeholder |
| 4 to 8 | when deposits are made, and what a recovery keeps | Unsettled |
| 9 | the first read after a recovery | Open: `TransactionsInRepairsTest` |
| 10 | upgrades from old formats | Open: `OpenUpgradesTest` |
| 11 | results of a mapping within a peer | Promise 2 allows it |
| 12 | a new student's enrolment | An allowed wait |
| 13, 15 to 17 | listing after six seconds; live routes; deletes of parents; tags | Unsettled |
| 14 | a laptop's returns | As 3 above |
| 18 | values in `why` | [Not weaker](bugs/a-route-can-be-in-the-wrong-order.md) |
| 19 | routes in `why` | Open: `ExplanationsTest` |
| 20 | `passes_to` | Restored |
| 21 | power cuts | One [real machine](../docs/performance.md#on-separate-machines) has lost its power under load since |
| 22 | four waits and gaps | Open: `FlatCostsTest`, `ChangeOfDefinitionTest`. The wait for a laptop is allowed |
