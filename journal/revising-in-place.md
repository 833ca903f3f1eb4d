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
A hash of its own for a computed cell was measured on a chain of three hops, with one such cell in a row of three: 113, 117 and 144 bytes a row against 97, 93 and 112, for every row at all times. The row would still travel on for that cell. Conditions are left out of the hash, so a changed filter does send only the difference.

## Wrong guesses

The simulator, with definitions that differ and mean the same, first failed 7 of 1,500 seeds, against none without changes.

| guess | what happened | remedy |
|---|---|---|
| A translated message can simply take the rows as they are | A repair had replaced them, so the transaction showed without them | It is after the repairs that its items need |
| A withdrawal need only wait for the derivations beside it | A mapping was changed back, and the replacement was an old derivation with a revised end | It waits for the row's ends too |
| A repair that brings a known derivation relies on nothing | Its end showed before the other repair that had brought the replacement | With an end, it waits for that repair |
| A withdrawal needs only its repair | Late parts of the row's transaction hid the replacement, and not the end: 38 of 200 timings of one case | It needs what the old derivation needed: 0 of 200 |
| A token that comes back is simply revived | Its issuer had lost its disk, and with it the end, so the row stayed dead further on. Random seeds never showed it; a test written for it failed at once | See [below](#ends-that-a-lost-disk-forgets) |
| A supposed default is one conversion worse than its row | A stopgap then does not stand, and the row was held for `NOT NULL` | As many as the existence |
| An edit always ends some derivation | One that cut only a supposed default never reached the table | A new marker opens its row |
| A cell is tested from the start, or never | A newly tested one had no verdict from before its row was archived, and never passed | Its whole history is judged |
| A child shows only if its parent does | Not under a new foreign key, so an appeal overlooked the child | Admission knows when rows are stale |

## Ends that a lost disk forgets

A withdrawal ends a token, and a mapping that is put back makes the same token again. Only the issuer may lift the end, and after a lost disk it does not know that there is one.
At first the peer that still had the end *doubted* it: the doubt went back to the issuer, which searched all its rows for the token. That came after the step in which the row's twin was withdrawn,
so the row was missing for a moment. No doubt was raised against an unstable end, or one whose token also had a cut, so the row could stay missing. All but the last option were weighed on paper.

| option | why not, or why |
|---|---|
| Keep the doubts, and hold the seal until they are answered | A search of all rows for each 500 that come back |
| Neighbours return the ends at the recovery | One that has lost its own disk no longer has them, while peers further on do |
| A recovered peer says "no end" of every token that it takes | In the recovery itself that is every row, and all of it would travel on |
| All peers hear of each recovery, and lift its older ends when a derivation comes | A message that was made before the end, and is late, would lift it too |
| **A derivation names the life of each recovered peer that it has passed** | Whoever has the end lifts it, in the same wave. It costs 14 bytes a row behind a recovered peer. An end names its issuer where it used to repeat its token, and is 3 bytes shorter |

Reasoning about that turned up a fault that needs no lost disk. A withdrawal was not sent on for what another peer's withdrawal had already killed. If that one was then lifted by another route,
the copy came back to life. A withdrawal now follows whatever is dead only by an end that can be lifted.

## Other wrong answers under faults

| guess | what happened | remedy |
|---|---|---|
| Only the peer that withdraws must wait for other repairs | Further on, the twin was alive only by a revival that another repair had brought | A repair that ends something in a row waits for the repairs that the rest of it needs, at every peer |
| A repair never relies on a transaction for a derivation that is there | A later delete had brought the twin first, with itself among the needs | It does if it also ends something there |
| A sealed transaction with no rows here has shown | It was in line behind a large one, so what needed it stayed hidden | It is decided with those that are after it |
| A neighbour gives its rows again when its rules change | One was away through a removal and its undoing, and the receiver had recovered without it | A peer asks every new giver for an inventory, and goes on from the number that a neighbour has seen |
| A lifting can be skipped if the sender names an end of that token | The end that it named was a cut | Only the same end counts |
| A recovered peer has none of its old ends | One came home round a cycle, in a supply, and the token that returned never left its row | A peer lifts its own ends of an earlier life too |
| A head's tokens depend on its own rule alone | Its mapping gained a head, which then kept the gathered derivations. Withdrawing them from their old keeper ended the same tokens in the gathered row, for good | The keeper's rule is part of the hash |
| Excuses work for repairs as they do for transactions | On real processes a new peer held every edit while a peer on a cycle was away. Its rows came by a repair that was after those edits, and a value that had ended since was never excused | A repair lists its rows under the transactions that they need, and any value of a history excuses its copy |

The last was found only by `ChangesUnderLoadTest`. The simulator judges outages by what is shown, and not by what waits.

## Streams

Old rows gain a column by no step, so a mirror that resumed its stream kept them without it. One event for every row would be a step as large as the table, and a new series of steps would rebuild the SQLite copy.
So the ids of events also count the widenings, and a client that resumes across one gets a 410.
