# Two lost disks lost what a third peer showed

**Found by** reading the limits against promise 1. North sent an exam through a relay to south. North and the relay lost their disks together, and both came back `ready` without it. Their recovery then took it from south too. Where another neighbour kept an insert and only the relay kept its delete, the row came back.

**Invariant.** A transaction lasts while a campus that has had a part of it keeps its disk.

**Cause.** An origin sent a deposit with its messages, and relays passed on only the messages.

**Options.**

| option | why not |
|---|---|
| Deposit each transaction with every neighbour | A chain has one neighbour, so the exam is still lost |
| Give every peer every log | Each disk would grow with the whole network |
| Make the log again from south's rows | They have only the mapped columns, converted, and no request id |
| Let a recovering relay answer its origin only once it has all its own deposits back | Two neighbours that recover together would wait for each other |

**Fix.** `RelayedDeposits` sends the deposit wherever a message of its transaction goes. Both ends note the route. A neighbour that has started over is given those that it has had, in either direction, and hands each new one on towards its origin. That comes ahead of the relay's inventory, so an origin that has replayed its log without it starts over before it answers.

**Cost.** Each hop carries and stores the whole encrypted transaction, and writes two small keys. That was not measured under the benchmark's load. A campus learns the size and route of each transaction of which it gets a part. An origin may gather its log twice.

With this change alone, seed 3062285 went from passing to a read with one row too many (`ReadsKeepToTheLimit`). That was [an older bug](a-repair-showed-what-an-own-edit-had-ended.md). 120 fresh seeds with wipes and restores, from 716000000, pass with and without the change.

**Still open.**

- Laptops are sent no relayed deposits. One that gets a row of each bulk import would otherwise have to fetch them whole over a slow line.
- Rows also travel in the messages of other transactions. That has [its own page](rows-travelled-without-their-deposit.md).
- A transaction that is sent nowhere has one keeper. When it is lost with both disks, [the status says that it may be](a-loss-that-nothing-reported.md).

**Tests.** `RelayedDepositsTest`. `ManyLostDisksTest` now also demands the relayed deposits back. `LostTransactionsTest` has to delete them in order to lose anything.
