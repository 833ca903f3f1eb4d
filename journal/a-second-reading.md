# A second reading of proofs and changed tests

A model that wrote none of them read the changes that followed 57ca0f9c against the promises and the interface. It built and ran nothing, so it has not checked any statement that a test fails on an older commit.
The new `KeptKeys` oracle and the bodies of newly added test files were mostly not read.

## Proofs

| claim or test | verdict | why |
|---|---|---|
| Without the log, a passed key looks like a corrected name | ACCEPTED | The test leaves the same table by both histories. |
| So edits stay with that key | NOT PROVED | Ann's remark lands on Bob and nothing is listed, although a hold is right in both histories and is what the page's next row does. |
| A new `UNIQUE` name while detached is held | ACCEPTED | A correction and a reload leave the same rows, and the hold is listed, with a way on for each. |
| A changed row whose origin deleted it while detached | ACCEPTED | The inputs are the same, and either guess keeps the typed values, as a row or as an orphan. |
| A move across partitions with a new value is a delete and an insert | ACCEPTED | The log has the same bytes, but the other campus's edit is shown to remain only in history, so this belongs among the known issues. |
| A comparison has no commit time | ACCEPTED | PostgreSQL keeps none by default, and none for a delete. |
| A held commit must beat a later edit | NOT PROVED | Its stamp must be late, but moved values already keep an age apart from their stamp, and that way is not ruled out. |
| A restored peer's regrade, after a clock was ahead | ACCEPTED | A spare with a later edit at the original gives the same logs, though neither test asserts that history has both grades. |
| An outdated folder with every peer away | ACCEPTED | A current folder has the same bytes, and promise 5 wants its change made. |
| An outdated bundle, while the laptop is away | ACCEPTED | Nothing that north has or hears names the laptop, and the grade returns once north has the change and meets it. |
| `OutdatedBundleTest.itIsNotReadyWithoutAGrade…` cannot be met | NOT PROVED | The proof needs the laptop to be away, and the test never takes it offline. |
| `ChangeOfDefinitionTest.orEvenWhileItIsAway` cannot be met | NOT PROVED | The second story needs a further peer that feeds north, but south knows all mappings, and the test has none. |
| A delete and a resit of format 9 | NOT PROVED | That release's `Draft` logs no erasure, but it does log the end of the other's row beside an own insert, and no second story with that log is given. |
| A held delete that is older than a new mapping | ACCEPTED | Promise 2 keeps what has shown, promise 1 sends no ended row, and the hold is listed; that the two seeds are of this kind was not checked. |
| A wait may name the wrong peer for 5 s | ACCEPTED | That is the heartbeat and the patience, within which nobody can tell silence from delay. |
| A laptop's next edit waits behind its unfinished one | ACCEPTED | A part may still come from it, both are listed under its name, and others go on. |
| A new key waits with an unsealed correction | ACCEPTED | Promise 2 shows nothing that was made from a hidden transaction. |
| A large outage is not told to all | NOT PROVED | Three unbuilt designs prove nothing, and an unlisted wait stays a bug. |
| An undo may show in half behind a held grade | NOT PROVED | The page on waits has no argument for it, so its scenario and its known issue stay. |
| A taken-over row has its own birth and the old identity | ACCEPTED | It is a choice of design by which an update follows its row, as promise 4 asks. |
| A host's swap that home does not accept must be refused | NOT PROVED | Refusing is safer than merging, but no constraint is broken, and the hold is ruled out only by today's design, so it stays a refused valid edit. |
| A student who is entered again with other values lifts no hold | ACCEPTED | Both stories have the same inputs and a hold loses nothing, though the scenario does not assert that it is listed, and a newcomer with no differing value still gets the exam. |
| A stopped peer's people wait for all neighbours after a spare bundle | ACCEPTED | North has the same inputs whether or not Ada was removed in the spare, and the 401 says why. |
| A route can be in the wrong order | NOT PROVED | The page gives a cost, and rightly calls the bug open. |
| 0487a0a's `why` did not give every value either | ACCEPTED | Its `Explainer` skips key columns, echoes, and stale or outranked values. |
| The exam of a tidied visitor is held | ACCEPTED | Promise 4 hides her, promise 2 holds the child, and the scenario shows the reason and the way on. |
| Constants: no check of a returning key, or where a former text had a variable | ACCEPTED | Honest frames would fail both. |
| No check that a column can hold placeholders; a laptop checks no origins | ACCEPTED | Honest frames would fail at a receiver that lacks an edition further up. |
| No check that the sender's row has named the placeholder | NOT PROVED | The page argues that it is of little use, and not that an honest frame can fail it. |
| Origins cannot be checked in full | NOT PROVED | The paragraph is out of date: `Numbering.noteLinksFrom` already stops the links downstream, which it describes as not done. |
| A laptop's old folder, or its clock set back | ACCEPTED | An honest offline laptop sends the same, and history names the laptop. |
| A laptop's rights only grow, and those of all editions count | ACCEPTED | Otherwise accepted grades would be taken back, and retiring the laptop narrows them. |

## Judges

| claim or test | verdict | why |
|---|---|---|
| `ArrivalOrderLeavesNoTrace` skips a run that froze other rows | TOO WIDE | The product's own output switches it off for all peers and tables, with no bound on how often. |
| `SequentialRun` takes frozen rows from the logs | LOOSER | With the skip above, neither judge can object to a wrongly frozen row. |
| `rights`: a row that a laptop's undo brings back | TOO WIDE | Judging it as it last showed is right, but `mayWrite` gets no columns and the rest is skipped, so any right to write that row will do. |
| `properties`: a delete may uncover a held row | TOO WIDE | Promise 2 allows it, but any hold at any peer counts, and not one at this peer for this row. |
| `properties`: the undo of an unsupported parent's delete is not played | LOOSER | It should be played, and be either refused or bring back the tables. |
| `one-database`: no undo at a peer that waits | LOOSER | It was played before, and promise 3 wants an own edit to show at once. |
| `one-database`: two sides do not rename both parents of an exam | LOOSER | A hold is allowed there, but this judge no longer checks that the grade stays with its student. |
| `ConnectedPeersGoOn` and `WaitsNameAbsentPeers` count a lag's tail | ACCEPTED | It is milder by up to 7 s, but the simulator does keep that peer's turns back until then. |
| `WaitsNameAbsentPeers` allows 5 s after a departure | ACCEPTED | That lies within the former allowance. |
| `ReportCardsAreWhole` | ACCEPTED | It is stricter: a passed undo must be listed as held. |
| The oracle of holds without `mayReferToAKeptKey`, and with `Foundlings` | ACCEPTED | An excuse is gone, though it still trusts the product's identities and its mark of a newcomer. |
| `Log.enteredAgain` | ACCEPTED | It excuses only a repeat of the restored peer's own cells and values. |
| Survivors, tracers and take-overs; leaks of values that north never showed | ACCEPTED | All are stricter. |

## Tests and scenarios

| claim or test | verdict | why |
|---|---|---|
| `AttachedKeysTest.withoutTheLogAKeyThatIsTheOnlyNameSaysWhoARowIs` | NOT ACCEPTED | A test that showed a value on the wrong person now demands it. |
| `MergedEditsTest.aLaterRowWithTheSameValuesIsNotRecognisedByThem` is removed | NOT ACCEPTED | Values still decide for a row that one transaction retypes, which has no proof and now no failing test. |
| `4-an-undone-swap-leaves-a-regrade-with-its-student` | ACCEPTED as a stopgap | The last assertion is the same, but the two refusals are in no line of the contract and need a known issue. |
| `OpenChangesTest.aPeerAnswersBefore…` subtracts the simulator's reads | ACCEPTED | The simulator does read all tables at a start, and the limit is the same. |
| A read may break a new `CHECK` or `UNIQUE` until `apply` returns | NOT PROVED | Promise 3 has no such exception, the rule already refuses edits, and the guarantees still say that all rows are checked first. |
| `an-own-insert-is-held-as-it-is-acknowledged` is shrunk | NOT PROVED as strict | The case that first showed the bug is gone, and no run of the shorter one without the fix is recorded. |
| `MergedEditsTest.partsShowTogetherAtTheirOrigin` | ACCEPTED | No read shows half, but the stalled query stays a known issue under promise 5. |
| `AttachedKeysTest.aRowThatChangesItsPartitionAndAValue…` | ACCEPTED | It follows from its proof above. |
| `aReuseOfAKeyInOneWaitingCommit…`, `partsStayHiddenAfter…` | ACCEPTED | Both now also assert the end. |
| `whatTheEarlierReleaseHeld…` has moved | ACCEPTED | `AttachedUpgradeTest` has a test for it, of which only the name was read. |
| `VanishingOriginTest`, `OpenWaitsTest` | ACCEPTED | They assert the allowed wait, whom it names, and that other edits go on. |
| `TransactionsInRepairsTest` | ACCEPTED | It keeps its mark and its assertions. |
| `4-a-delete-ends-a-row-that-showed-as-one-with-its-predecessor` | ACCEPTED | Promise 2 keeps the insert behind its origin's delete, and the last assertion is the same. |
| `NewScaleTest`, `ChangeTest` | ACCEPTED | "The old values stay", and a kept row "stays as it is". |
| `SalvageTest.alsoIfAllSecretsAreLost` | ACCEPTED | A kill without a query is harder, though a clean stop with a saved copy is no longer tried there. |
| `RowsThatHaveLeftTest` | ACCEPTED | What a token may not do is a 403, and the campus's refusal keeps its own test. |
| `UserCommandTest.aSpareThatWasMovedAway…` | ACCEPTED | It waits for the second copy that promise 1 needs, and checks that another person gets in. |
| `KeptHistoryTest`, `TimesInHistoryTest`, `SmallHeapTest` | ACCEPTED | Their set-up differs, and their assertions and limits are the same or stricter. |
| Tests, scenarios and histories that only lost their mark | ACCEPTED | No expectation is weaker. |
| Tests' peers use a class archive and only the first compiler; another number of tests run side by side | ACCEPTED | No limit, seed or assertion changes, but the pace of tests on real processes does. |
