# Following a change of definition in the second core

**Problem.** The second core began by treating any change as a lost disk. That is right, but no peer answered until all its neighbours were there with the new
definition, and the tests of `apply` on real processes failed on the 503. The first core had also sent what was queued under a wider filter after it was narrowed.
[Its page](changes-of-definition.md) has the options that were measured then, and how a definition reaches the peers.

## The rows

| option | why not, or why |
|---|---|
| Recover as from a lost disk | What there was. One offline laptop stops its campus |
| Build a second store beside the first, and switch | Exact by construction, but the switch waits for every neighbour too, and it takes twice the disk. On paper |
| Give and sweep under one repair, as a recovery does | It leaves all later own transactions unsealed, and shows a whole table in one step. On paper |
| **The same inventory, in many small repairs** | Tokens are hashes, so giving again only ticks off. A peer's own steps are one more link, to itself |

A peer stores a `Rulebook`, hashes of its compiled plan by topic, and owes the jobs whose topics differ. So a new laptop makes its campus go through its rows, and leaves
peers whose plans are the same alone. Flags only add up, which is all that a second change or a kill in the middle needs.

Rows are first listed on disk by the transaction that made them. That costs a second pass, and keeps a transaction's rows together and parents ahead of children.
A match is found from the row that it stands for. From its first atom, one course would have given all its exams in one turn.

The receiver takes back by itself what a retired or distrusted origin entered. If that is undone, its neighbour may never have known, so its hello *wishes* for an inventory.

## What is queued

| option | why not, or why |
|---|---|
| Send it, and correct it afterwards | The leak |
| Empty the messages, and leave the rest to the inventory | No leak, but each transaction in flight then shows in half until its rows' turn comes. On paper |
| Hold those transactions until the inventory is through | Minutes of waiting for a reworded mapping, and laptops publish no claims. On paper |
| Note each message's source rows | Every edit would pay for it |
| **Translate a message as it leaves** | One counter a link marks what is outdated. The rows of its transactions are fired again, and each row of the message gets what it gets today |

## New columns

Reading the log gives an old insert the new default, and a source gives its rows theirs. Until then admission supposes the same fact, so that an edit logs the right marker.
A new constraint is still checked before the peer answers, since no read may break it. The rows stay in place meanwhile, so readers get the difference as one step.

## Numbers

Three real peers in a chain, with 100,000 rows and a client that never retried, on a machine with a load average of 28. Each was run once.

| change | followed after | slowest answer | slowest arrival |
|---|---|---|---|
| narrow a filter | 11 s | 0.2 s | 0.4 s |
| change a value's formula | 17 s | 0.1 s | 0.9 s |
| a `NOT NULL` column with a default | 7 s | 0.1 s | 0.8 s |
| a new `CHECK` | 6 s | 1.9 s | 2.0 s |

The first core kept the derivation of each cell that a changed formula left alone. Here the cells of a firing share one hash, so all rows of that mapping get new tokens and travel on.
A hash for each cell would cost every ordinary row some bytes on each hop, and was not tried. Conditions are left out of the hash, so a changed filter does send only the difference.

## Wrong guesses

The simulator, with definitions that differ and mean the same, first failed 7 of 1,500 seeds, against none without changes.

| guess | what happened | remedy |
|---|---|---|
| A translated message can simply take the rows as they are | A repair had replaced them, so the transaction showed without them | It is after the repairs that its items need |
| A withdrawal need only wait for the derivations beside it | A mapping was changed back, and the replacement was an old derivation with a revised end | It waits for the row's ends too |
| A repair that brings a known derivation relies on nothing | Its end showed before the other repair that had brought the replacement | With an end, it waits for that repair |
| A withdrawal needs only its repair | Late parts of the row's transaction hid the replacement, and not the end: 38 of 200 timings of one case | It needs what the old derivation needed: 0 of 200 |
| A token that comes back is simply revived | Its issuer had lost its disk, and with it the end, so the row stayed dead further on. Random seeds never showed it; a test written for it failed at once | A stable end that a sender does not know is *doubted*, back along the way to its issuer |
| A supposed default is one conversion worse than its row | A stopgap then does not stand, and the row was held for `NOT NULL` | As many as the existence |
| An edit always ends some derivation | One that cut only a supposed default never reached the table | A new marker opens its row |
| A cell is tested from the start, or never | A newly tested one had no verdict from before its row was archived, and never passed | Its whole history is judged |
| A child shows only if its parent does | Not under a new foreign key, so an appeal overlooked the child | Admission knows when rows are stale |

One seed in 1,000 still has a wrong read while a change is followed, and its cause is not known. A doubt is raised only against a stable end. If a disk is lost and the mapping comes back while an outage still keeps the withdrawal unstable, the row stays dead downstream.
