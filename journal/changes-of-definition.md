# Changing the definition of a running network

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. Inventories, and how a definition reaches the peers, were kept.

**Problem.** Indexes, exports, passes and holds all depend on the definition, and messages name tables and mappings by id. The rows must end as
if the new definition had always been there, while some peers are offline and others still run the old one.

## What a peer does with its rows

| option | why not, or why |
|---|---|
| Every peer recovers, as from a lost disk | Right, and needs no new code. But no peer would answer until the last laptop had been online |
| A peer keeps what it had received, works out its rows alone, and repairs each link. One whose rules only grow keeps its rows | Built first. It refused edits meanwhile, every row downstream got new tokens, and a removal made every peer do so |
| Give each mapping a token, and close that | Nine bytes in every witness from then on. A changed mapping would still renew all its rows downstream, also those that it leaves alone. Weighed on paper |
| The source fires the old rule and the new, and sends the difference | It must keep every old plan until the last neighbour has been back. Weighed on paper |
| **The source gives the table everything again. The target ticks off what comes, and takes back the rest** | An advert that is the same as before is no news, so only the difference goes further. It costs nothing until a rule changes |

The second and the last were measured in the same way, once each, on `crosswalk-lab week --peers 12 --rows 300000` under five edits a second:

| | at rest after | slowest answer | median and slowest arrival |
|---|---|---|---|
| change one mapping, by rebuilding | 130 s | 12 s | 53 s, 114 s |
| the same, by an inventory | 18 s | 1.5 s | 0.14 s, 2.9 s |
| retire a campus, by rebuilding | not within 300 s | 53 s | 267 s, 418 s |
| the same, in place | 12 s | 1.5 s | 0.28 s, 3.1 s |

Which rules have changed cannot be read off the text, since a mapping far away can alter how a rule here names its placeholders. So a peer's *footing* is a
set of hashed facts about its **compiled** plan. Which rival values a rule tells apart is code, and cannot be hashed, so rows with rivals are simply picked again.

One repair for a whole table would show it in one step, but it holds back its origin's seals until it is done. So the work goes in small repairs. In the store's order
children would come before their parents and be held, so the rows are first sorted by the transaction that made them.

A change of a table touches only admission. It is still done before the peer answers, because a read must not break the new constraint, and the index of a new
`UNIQUE` rule has room for one row in each slot. That costs 93 s for a million rows.

A plain column needs none of this. Writing NULL into each row took 25 s for 1.1 million, and rebuilding the SQLite copy 19 s more. Rows are now widened as they are
read, and the copy is altered: edits waited 1 s.

A new column with a default can break no constraint, but its default is an entry: edits override it, and mappings carry it.

| option | why not, or why |
|---|---|
| Enter the defaults in the background | A row that is admitted before its turn shows NULL. Weighed on paper, like the next two |
| Show the default in any cell that has no entry | An edit that writes NULL finds nothing to override, and the default comes back with the row's turn |
| Add the entries when a row is read from the store | Exchange would hold adverts that it has never picked or passed on |
| **Admission works out the missing entries whenever it reads a row, until the background walk has entered the same ones** | Edits log the right markers, and exchange sees only a late arrival. Otherwise it costs a look at one counter |

The walk makes the entries from each row's own history and not from the log, so a default and the marker that ends it come together. A message from before the change gets
them as it arrives, since the walk may have passed its row. A second change that needs all rows checked takes the rest of the walk over. If a mapping writes
the column, only its source knows the values, so that case keeps the pause. At a peer with 500,000 rows, edits waited 0.3 s at most, and the walk took 55 s.
At first the inventory of an earlier change of a default took the new entries back, since nothing had ticked them off.

At first a peer reopened by closing everything, its API too, so each change refused edits at every peer. The benchmark's driver retries, which hid that.
Now the sockets stay, and requests wait in a `Lobby`.

## Transactions in flight

A rebuild dropped the messages and left claims in their place. One in 500 seeds with marks still showed a delete after the rest of its transaction, and the simulator had
to skip a change at a peer with two unanswered edits, whose steps were lost. Now messages, gates, claims and steps all stay. Columns are only ever appended, so an old message
is never misread. The price is that a row which was queued under a wider filter still leaves.

What the simulator and `RandomChangesTest` found on the way:

| fault | remedy |
|---|---|
| A leaf took back a renamed mapping's rows before it had the seal that shows their twins | An inventory names its last repair, and counts only when that shows |
| A mapping was renamed back before its old rows had gone, and both copies went | A copy goes for its name only if its twin is there |
| A transaction of an origin that was retired or cut off stayed listed for want of a seal | Such an origin's transactions all count as sealed |
| An export kept a column that its rule no longer gave, and the target hung up on it | Exports are dropped when the cells of their head change |
| A former neighbour came back to a peer that had lost its disk meanwhile, and took its messages for old ones | The peer starts over once more |

Three wrong answers in seeds with redefinitions had other causes, which the many restarts had only brought out:

| fault | remedy |
|---|---|
| An origin came back, heard the seal that an heir had made for it, and told a leaf that still lacked messages | An origin takes no seal of a transaction that it still has under way |
| A recovered peer restarted, forgot that old transactions had had their turn, and held them for a new claim | A repair's arrival stores the seals by which its rows show |
| A restored peer showed an edit in a step that no reader got, and answered the retry after its recovery | None: the checker now counts such steps |

## Getting it to the peers

| option | why not, or why |
|---|---|
| Restart every peer by hand | Until the last has been, the network is split. Nothing to compare a preview with |
| Peers pass the definition to each other | Any peer could then redefine what others accept |
| Peers watch their folder | They would act on half-made edits |
| **Peers watch one copy, which `apply` replaces** | Atomic, and it is what the preview compares with |

The copy first lay under `secrets/`, which is writable anyway. Folders that shared their secrets then took up each other's definitions.

The first preview compiled both plans for every peer to tell who would rebuild, and took 53 s for 300. It now compiles none.
