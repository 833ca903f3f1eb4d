# Journal

One page for each key decision: the problem, what was tried, what failed, and why the choice was made. [The manual](../docs/development/architecture.md) describes today's product. [`bugs/`](bugs) has a page for each bug, most of them of the earlier cores.

## Today's core, the third

Begin with [third-core](third-core.md).

### The whole

| page | about |
|---|---|
| [third-core](third-core.md) | why there is a third core, and the designs that lost, with their commits |
| [two-cores-side-by-side](two-cores-side-by-side.md) | how it lands beside the second |
| [the-take-over](the-take-over.md) | deleting the second core, what was lost with it, and the layers of folders |
| [the-size-of-the-core](the-size-of-the-core.md) | what was tidied, and why the core has not shrunk |
| [third-judges](third-judges.md) | the simulator, the sequential run and the oracle of holds |

### Meaning

| page | about |
|---|---|
| [third-meaning](third-meaning.md) | transactions one at a time, with ghosts and returns |
| [third-coming-to-rest](third-coming-to-rest.md) | the bounds that end each transaction, and when status reports them |
| [third-recursion](third-recursion.md) | giving what the textbook chase gives |
| [third-equalities](third-equalities.md) | an equality that supports itself |
| [third-corrected-keys](third-corrected-keys.md) | a correction of what is a key only at home |
| [third-lapsed-matches](third-lapsed-matches.md) | what stays when a match ends |
| [third-match-ends](third-match-ends.md) | which match has ended |
| [third-held-parents](third-held-parents.md) | parents that have ended for mappings, and not for readers |
| [third-own-edits-that-do-not-show](third-own-edits-that-do-not-show.md) | own edits that did not show |
| [third-wrong-tables](third-wrong-tables.md) | the wrong tables that format 10 still had |
| [third-last-wrong-answers](third-last-wrong-answers.md) | the wrong answers, leaks and runaways that format 11 still had |
| [third-edits-beside-holds](third-edits-beside-holds.md) | new keys and course edits while a transaction is held |

### Replay

| page | about |
|---|---|
| [third-stamps](third-stamps.md) | stamps, births and points of time |
| [third-replay](third-replay.md) | the sequential result in any order of arrival |
| [third-pacing](third-pacing.md) | what speculation costs on a cycle |
| [third-large-work](third-large-work.md) | large transactions and fan-outs |
| [third-cost-of-a-row](third-cost-of-a-row.md) | what a derived row costs in the third core |

### Delivery

| page | about |
|---|---|
| [third-slow-or-absent](third-slow-or-absent.md) | the collapse under overload, and its cure |
| [third-pages](third-pages.md) | what an outage costs, and how a seal finds its way |
| [third-backlogs](third-backlogs.md) | backlogs: who passes them, and how fast they go |
| [third-outages-at-size](third-outages-at-size.md) | an outage among 300 peers |
| [third-large-outages](third-large-outages.md) | why a large outage fed on itself, and a stall after a burst |
| [third-secrets](third-secrets.md) | ciphers and keyed hashes |
| [checking-a-neighbour](checking-a-neighbour.md) | checking a neighbour's constants and origins |

### Admission

| page | about |
|---|---|
| [third-states-of-a-wave](third-states-of-a-wave.md) | a transaction's states at a peer |
| [third-holds](third-holds.md) | deciding what a constraint holds |
| [third-holds-of-one-course](third-holds-of-one-course.md) | when all exams of a course are held |
| [third-who-waits](third-who-waits.md) | the rule for waiting, and what each part of it costs |
| [third-new-subjects](third-new-subjects.md) | who waits, without telling everybody of every student |
| [third-outage-week](third-outage-week.md) | wrong reads and needless holds in an outage among 300 processes |
| [third-stuck-rows](third-stuck-rows.md) | what a stuck row can do to others |
| [third-rows-that-went-back](third-rows-that-went-back.md) | rows that went back |
| [third-large-steps](third-large-steps.md) | large commits, steps and backlogs in slices |
| [real-ids-in-bulk](real-ids-in-bulk.md) | drafting the rows that a real id changes, and which speakers it must wake |
| [what-a-backlog-costs](what-a-backlog-costs.md) | the speakers that a laptop's backlog runs at its campus, and a fan-out over six hops |

### Lost disks

| page | about |
|---|---|
| [third-deposits](third-deposits.md) | two copies of a log, and telling a disk's histories apart |
| [third-deposits-follow-rows](third-deposits-follow-rows.md) | a copy of a transaction wherever it goes |
| [third-repair](third-repair.md) | lost and old disks |
| [third-jobs-that-pile-up](third-jobs-that-pile-up.md) | jobs that cost more the longer they wait |
| [transactions-in-repairs](transactions-in-repairs.md) | transactions that travel in a repair |
| [third-first-read](third-first-read.md) | what a recovered peer shows first |
| [status-after-a-lost-disk](status-after-a-lost-disk.md) | the status after a lost disk |

### Changes and upgrades

| page | about |
|---|---|
| [third-editions](third-editions.md) | one program for all definitions |
| [third-line-of-editions](third-line-of-editions.md) | where those definitions are kept |
| [third-leaks-and-leaving](third-leaks-and-leaving.md) | what a change of definition may send and take back |
| [third-last-leaks](third-last-leaks.md) | the leaks that format 10 still had |
| [changes-that-take-rows-back](changes-that-take-rows-back.md) | which changes need `--drop-rows` |
| [changing-columns](changing-columns.md) | widening, renaming and dropping in place |
| [judging-upgrades-and-changes](judging-upgrades-and-changes.md) | an upgrade against its twin, kept rows under all changes, and why one refusal stays |
| [third-upgrade](third-upgrade.md) | translating the logs of earlier formats |
| [third-old-logs](third-old-logs.md) | old placeholders and edits after an upgrade |
| [third-migrations](third-migrations.md) | from format 10 on, stores are migrated in place |

### Corrections, and other causes of many bugs

| page | about |
|---|---|
| [named-parents](named-parents.md), [when-two-rows-are-one](when-two-rows-are-one.md), [new-keys](new-keys.md) | who a row is, through corrected numbers and codes |
| [rows-that-are-cells](rows-that-are-cells.md) | sittings on a card, and a thesis that is a column of its student |
| [identity-travels](identity-travels.md) | a reference names its parent, and a new number is an update |
| [gathered-identity](gathered-identity.md) | a course that is made from exams keeps its edits under a new code |
| [numbers-that-race](numbers-that-race.md) | new numbers beside other numbers, undos and holds |
| [numbers-given-over-numbers](numbers-given-over-numbers.md) | swaps, undos and new numbers for a student whose number was corrected before |
| [numbers-that-are-refused](numbers-that-are-refused.md) | why a host's swap and most undos of numbers are refused, and the races that were cured beside that |
| [holds-that-were-missing](holds-that-were-missing.md) | where the simulator's oracle and the engine disagreed, and which was wrong |
| [references-of-earlier-logs](references-of-earlier-logs.md) | rows from before an upgrade did not follow a host's new number |
| [a-registrars-stories](a-registrars-stories.md) | losses in plain use that no judge had played, and the record at format 16 |
| [the-record-at-format-17](the-record-at-format-17.md) | fresh seeds, stories, upgrades and faults after the last fixes, and verdicts on changed judges |
| [entries-that-part](entries-that-part.md) | a student whom two campuses have entered, and numbers that cannot reach everybody |
| [what-an-author-saw](what-an-author-saw.md) | corrections that name their entries, moved exams, and a laptop's way home |
| [two-exams-stay-two](two-exams-stay-two.md) | a move to a key under which the exam's home has another |
| [taken-out-again](taken-out-again.md) | cures that broke other things, and their commits |
| [deletes-and-undos](deletes-and-undos.md) | what deletes, NULLs and undos reach |
| [hidden-context](hidden-context.md) | what a wave leaves to others that are still hidden |
| [ends-of-visits](ends-of-visits.md) | the end of a visit beside regrades, and loops that stopped the chase |
| [terms-that-failed](terms-that-failed.md) | shrinking a term to a script, and the causes that this found |
| [when-a-mapping-begins](when-a-mapping-begins.md) | when a source takes an edition |
| [opening-old-stores](opening-old-stores.md) | the stores of format 14 under the new meaning |
| [removals](removals.md) | when a NULL, an undo or a delete has arrived |
| [verdicts-on-laptops](verdicts-on-laptops.md) | judging a limited laptop's edit once |
| [log-markers](log-markers.md), [copies-made-again](copies-made-again.md), [changes-that-take-nothing](changes-that-take-nothing.md) | the log's framing, its copies, and what `apply` may take |
| [postgres-rows-not-keys](postgres-rows-not-keys.md) | following rows between PostgreSQL and its peer |
| [postgres-rows-in-doubt](postgres-rows-in-doubt.md) | what a comparison settles by itself, and how the doubtful rows wait alone |
| [what-a-freeze-costs](what-a-freeze-costs.md) | what an outage costs those who only hear of it, and why a freeze misses its 10 s |
| [slow-neighbours](slow-neighbours.md) | when waves go on without a neighbour that is only busy |
| [short-outages](short-outages.md) | the time after a third of the peers was frozen |
| [passed-keys](passed-keys.md) | keeping an exam with its student when her number passes on |
| [taking-a-row-over](taking-a-row-over.md) | a new key for another peer's row |
| [what-no-comparison-can-know](what-no-comparison-can-know.md) | what `attach` cannot tell without PostgreSQL's log |
| [what-a-comparison-owes](what-a-comparison-owes.md) | whole transactions and rows in `attach` without the log |
| [what-a-wait-may-be](what-a-wait-may-be.md) | which waits the promises allow |
| [what-an-operator-cannot-be-spared](what-an-operator-cannot-be-spared.md) | accidents that no tool can notice |
| [frozen-rows](frozen-rows.md) | keeping kept rows through later changes |
| [answering-during-a-change](answering-during-a-change.md) | queries while a definition is taken up |
| [trials-and-fan-outs-in-a-bounded-heap](trials-and-fan-outs-in-a-bounded-heap.md) | held steps and fan-outs within a peer |
| [a-second-reading](a-second-reading.md) | which proofs and changed tests a second reader has accepted |
| [weakened-promises](weakened-promises.md) | where the manual promised less than the contract, and what became of each |
| [work-in-bytes](work-in-bytes.md) | bounding the heap by what is read |
| [cost-of-the-fixes](cost-of-the-fixes.md) | what format 12 is built on, and what its fixes cost |

## Around the core

These decisions stand, though the older pages took their figures with an earlier core.

### Many peers on one machine

| page | about |
|---|---|
| [roofline-of-a-crowd](roofline-of-a-crowd.md) | where the time of 300 peers goes |
| [a-host-for-300-peers](a-host-for-300-peers.md) | the tick, the copy for SQL and the hubs' heaps |
| [cold-crowds](cold-crowds.md) | cold crowds, and who goes first |
| [syncs-of-a-crowd](syncs-of-a-crowd.md) | the syncs of 300 peers on one disk |
| [planning-3000-peers](planning-3000-peers.md) | planning a network of 3,000 peers |
| [compiled-definitions](compiled-definitions.md) | a peer loads only what concerns it, whatever the size of the network |
| [full-size](full-size.md) | grading week at 50 million rows, and against earlier releases |
| [where-the-time-goes](where-the-time-goes.md) | each phase at the full size beside its limit, and why the last peers were last |
| [the-limits-with-ids](the-limits-with-ids.md) | the same for the surrogate week, outages and backlogs, each change by itself, and what stands in the way |
| [optimising-a-crowd](optimising-a-crowd.md) | optimised code for 300 JVMs, without a slow start |
| [who-writes](who-writes.md) | whose bytes a crowd writes, and why the first run after a load was void |
| [the-first-seconds](the-first-seconds.md) | what a peak costs straight after a start, and on three machines |
| [what-a-turn-is-worth](what-a-turn-is-worth.md) | the shape of the tick, and why optimising at the peak does not pay |
| [fourth-cost-of-a-row](fourth-cost-of-a-row.md) | fewer operations, less allocation and a compressed log |
| [fifth-cost-of-a-row](fifth-cost-of-a-row.md) | plain lists and streams in the jar, and rows with many former numbers |
| [sixth-cost-of-a-row](sixth-cost-of-a-row.md) | one class for lists and one for streams, and why no short way halves a row |
| [numbers-that-overtake](numbers-that-overtake.md) | why a swap in three quick transactions was dear on a triangle, and a twelfth number |
| [the-last-campus](the-last-campus.md) | why one small campus fell behind, and the highest load on separate machines |
| [a-hubs-slack](a-hubs-slack.md) | filtered scans, a heap by the machine, syncs beside the next turn, and the host's cost of a turn |
| [long-turns](long-turns.md) | where the time of a long turn goes |
| [cost-of-a-peer-process](cost-of-a-peer-process.md) | a hundred JVMs on one machine |
| [store-options](store-options.md) | RocksDB's options |
| [why-the-surrogate-week-collapses](why-the-surrogate-week-collapses.md) | what grows when links are late |
| [listing-readers-of-ids](listing-readers-of-ids.md) | fewer listings and scans for rows with ids, and the judge of unwoken speakers |
| [what-wakes-a-course](what-wakes-a-course.md) | why waves circled, and which speakers are woken in vain |

### For registrars

| page | about |
|---|---|
| [tracing-from-sayings](tracing-from-sayings.md) | `why` and `arrived` from what was sent |
| [history](history.md) | history from the timelines |
| [kept-history](kept-history.md) | what a history would lose |
| [people-and-rights](people-and-rights.md) | people and rights |
| [rights-of-laptops](rights-of-laptops.md) | a laptop's rights, enforced by its campus |
| [sheets-without-ids](sheets-without-ids.md) | sheets without ids |
| [shell-and-import](shell-and-import.md) | transactions in the shell, and imports |
| [cascades](cascades.md) | why the shell and the console follow foreign keys themselves |
| [console-across-peers](console-across-peers.md) | provenance in the browser |
| [tools-at-a-large-campus](tools-at-a-large-campus.md) | the tools, and real ids, at a campus with two million rows |

### PostgreSQL

| page | about |
|---|---|
| [postgres-spike](postgres-spike.md) | how to read PostgreSQL's log, and write beside its applications |
| [postgres-attach](postgres-attach.md) | attaching a campus's PostgreSQL |
| [postgres-as-a-laptop](postgres-as-a-laptop.md) | delayed, clashing and very large commits of PostgreSQL's |
| [postgres-beside-other-tools](postgres-beside-other-tools.md) | pools, zones, partitions, replicas and backups |
| [postgres-schemas](postgres-schemas.md) | reading what `pg_dump` writes |

### Tests and measurements

| page | about |
|---|---|
| [simulator](simulator.md) | the simulator and its judge |
| [judging-by-what-the-author-saw](judging-by-what-the-author-saw.md) | judges of new numbers on both sides of an outage |
| [promises-of-identity](promises-of-identity.md) | the promises on who a row is, and the record of them |
| [a-second-reading-of-the-fixes](a-second-reading-of-the-fixes.md) | an independent check of the fixes, and what it found |
| [auditing-grading-week](auditing-grading-week.md) | judging a run under faults |
| [surrogate-week](surrogate-week.md) | the surrogate week |
| [damaged-files](damaged-files.md) | random damage to stores and backups |
| [separate-machines](separate-machines.md) | separate machines |
| [rivals](rivals.md) | comparing with SymmetricDS and PostgreSQL |
| [a-judge-of-random-schemas](a-judge-of-random-schemas.md) | one register against schemas that the seed gives |

### The process and its API

| page | about |
|---|---|
| [reading-the-definition](reading-the-definition.md) | parsing schemas and mappings |
| [ids-and-expectations](ids-and-expectations.md) | generated ids, and transactions that state what they read |
| [sql-reads](sql-reads.md) | the copy in SQLite |
| [checking-the-copy](checking-the-copy.md) | damage to that copy |
| [answers-and-exports](answers-and-exports.md) | what a query means, exports and streams |
| [credentials](credentials.md) | revoking and renewing |
| [around-the-core](around-the-core.md) | files, sheets, paths and clients |

## Earlier cores

**Nothing below describes today's code.**

### The second core

It is deleted. These pages say what it taught.

| page | about |
|---|---|
| [second-core](second-core.md) | why the first core was replaced, and by what |
| [a-new-meaning-for-old-logs](a-new-meaning-for-old-logs.md) | upgrading stored facts when the rules come to mean something else |
| [one-ticked-thread](one-ticked-thread.md) | the engine's thread, its tick and its log |
| [speed-of-the-second-core](speed-of-the-second-core.md) | what a derived row costs, and the targets that are missed |
| [large-work](large-work.md) | large transactions and fan-outs, in slices |
| [steps-of-any-size](steps-of-any-size.md) | showing more rows at once than fit in the heap |
| [revising-in-place](revising-in-place.md) | following a change of definition |
| [knots](knots.md) | cycles that invent and bind ids, and what they cost |
| [leads](leads.md) | choosing among premises without multiplying their histories, and the bytes of a witness |
| [late-recollections](late-recollections.md) | keeping at home a correction that has logged nothing for its way there |
| [needless-waiting](needless-waiting.md) | what is held during an outage although it lacks nothing, and how an origin bounds a stuck row |
| [the-board](the-board.md) | what an outage costs the peers that only hear of it |
| [sweeping-the-simulator](sweeping-the-simulator.md) | the wrong answers of random networks, and their causes |
| [first-reads](first-reads.md) | when a peer that has lost its disk may serve again |
| [leads-of-the-clients](leads-of-the-clients.md) | what became of the leads that the test runs of SQL and the API left |
| [baseline](baseline.md) | the commits that later ones are measured against |

### The first core

These describe the core of commit 8910e27, in its own words and with classes that are gone. They are kept for the traps that they record. Each says at its top what was carried over.

| page | about |
|---|---|
| [closed-roads](closed-roads.md) | obvious designs that fail |
| [exchange](exchange.md) | what a row passed on |
| [disputes](disputes.md) | values that take away their own support |
| [completion](completion.md) | acknowledgements, seals and claims |
| [waiting](waiting.md) | which stuck rows to wait for |
| [parking](parking.md) | what depended on a waiting transaction |
| [renewals](renewals.md) | ends that outran their replacements |
| [ends-and-replacements](ends-and-replacements.md) | wrong reads while an excuse was in use, and judging such reads |
| [crowds](crowds.md) | many origins in one row |
| [admission](admission.md) | deciding what to hold |
| [fills-and-orphans](fills-and-orphans.md) | placeholders that users fill, and edits of renamed rows |
| [recovery](recovery.md) | lost and old disks |
| [upgrade](upgrade.md) | opening the first core's data |
| [changes-of-definition](changes-of-definition.md) | changing a running network |
| [finding-rare-wrong-answers](finding-rare-wrong-answers.md) | tracing a seed's wrong answer |
| [slow-seeds](slow-seeds.md) | tiny networks that took minutes |
| [cost-of-a-derived-row](cost-of-a-derived-row.md) | its profile |
| [black-box-runs](black-box-runs.md) | its runs under faults |
| [properties](properties.md) | judging edits without the exact meaning |
