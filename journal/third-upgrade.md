# Upgrading to the third core

## The problem
What users stored must open whole, peer by peer in any order, a laptop offline too. The third core keeps timelines of rows and of what each has said, and none of that is in an old store.
Its one repair can compute them from the peers' logs, but only with every neighbour there, and it answers 503 meanwhile.

## What is translated

| option | result |
|---|---|
| The state: each shown row, with its stamps and spellings | In the prototype, 112 faults in 1,438 points of the scenarios. A grade no longer stayed at home after its visit, since the visit was gone |
| **The history: the old log, page by page. The rest is computed again** | 1 fault there |
| Nothing: keep the second core for old transactions | Not tried: it would never be deleted |

An old edit names no birth, so it becomes a *keyed edit*, whose row is looked up on replay. Old transactions keep their clocks and ids, and come before all new ones. The first edition numbers its peers by their old hash, so that equal clocks keep their order.

## What a peer shows meanwhile

| option | why not |
|---|---|
| 503, as after a lost disk | A laptop could not be upgraded offline, and the first campus would be down until the last is done |
| Inherit each neighbour's rows as claims of its earlier life, be ready at once, and repair link by link | Upgraded neighbours would exchange at once. But the first tables would be a translation of the state, which is the option with 112 faults, and edits would name births that later change. It also needs a second kind of repair. Not built |
| The core without mappings, with the old rows as own inserts | Without mappings it knows no placeholder ids, so a fill would be a new key. It would also cost a second load of all rows. Not built |
| **A picture: plain rows with indexes, and plain SQL on them** | It shows exactly what the old release did, and needs nothing of an old format but the shown rows. The price is that campuses exchange nothing until all are upgraded |

An edit on the picture is stored as clients name it: table, key and cells. The core gets it as a keyed edit, through the log if its repair has yet to read that, and else as an ordinary transaction once it is ready. So the repair has no new case for edits during a recovery.

A later format can use the same way: keep the log and the deposits, copy the shown rows into a picture, and repair.

## Laptops
A campus has its laptop's log only encrypted. But its old rows say which inserts, values and deletes came from that laptop, and with which stamps. Those are entered as keyed edits *on the laptop's link*.
So the laptop's first repair finds them in the campus's inventory of its earlier lives, does not say them again, and the usual sweep takes them back. No code retracts a stand-in.

The campus keeps its laptops disconnected until it is ready, also those that are there. Otherwise there would be two cases, and a race between them.

I expected to need each stand-in's true birth, which the old row has only as a hash. It does not: an edit whose birth is gone already goes to the row of its time.

## A campus that is not upgraded
Retiring it lets the others go on, and with `--keep-rows` its neighbours log their stand-ins for it.

I also tried stand-ins for what a campus had *passed on*, which would have let upgraded neighbours exchange beside an old one. On the example's ring, north's grades 3 and 6 both became 5:
west's stand-ins had no route, so their letters came home as new values. The old store has routes of mappings, and not of columns. So the wait stays.

For a retirement that was a loss, so there all that a neighbour had given has a stand-in now. Each of these was needed before the example's tables stayed as they were:

| a stand-in | or else |
|---|---|
| has its true author and stamp, and as its route all columns that the old mappings read | it is a new value where it came from |
| comes with its row if it was joined in from an older one, whoever entered that | an exam of the laptop's lost its faculty |
| has the row's first value, and the correction after it | the correction was no news, and did not go home |

A stand-in has no history. So where a peer further on holds an update, the value from before it is gone (`ConversionTest`, expected to fail). That is why upgraded campuses still do not go on with stand-ins for one that is merely late: they would trade a wait for wrong tables.

## Smaller decisions
- **Old transactions count as sealed.** They have no waves, and travel only in repairs. Were they open until their origin's repair ends, every peer would keep all of history in the heap.
- **Deposits stay in the old cipher.** Their keeper cannot open them. The origin tries that cipher on what comes back, and translates before it replays. So a lost disk, a backup and a store that was recovering are one case.
- **The label's rename commits the conversion.** The new store is made beside the old one, and each opening finishes or deletes it by what the label says.
- **The picture ends as a new definition is taken up:** requests wait while the store is opened anew. One step with all differences would keep streams alive, but needs a second path for differences that are too many.

## What failed
| fault | found by | cure |
|---|---|---|
| A picture began at step 0, which the copy for SQL takes for empty tables. Virtual time did not see it | the tests with real processes | it begins at step 1 |
| A campus that ranks its laptop higher lost its correction of a stand-in when the laptop returned, since a stand-in looks like an own value, which no edit needs to replace | `ConversionTest` | an edit replaces what another peer has authored, whatever its route |
| A laptop that had missed a change numbered peers and tables differently | reading | a store on its picture translates its log again for another first edition |
| The repair sent what had ended before an earlier release added a mapping, since the first edition has always had all its mappings | reading the old `MappingStarts` | the source logs those starts, as it does for an edition that it takes late |
| A copy of a campus from during its upgrade was put back, and stood in for a laptop that had made its repair already | reading | the laptop's hello tells, and the campus starts over |
| What was typed on a picture went with its disk, since nothing is deposited before it is logged | `UpgradePointTest` | it is sent to each upgraded neighbour unconfirmed. Coming back, it must not count as news, or the store would take itself for an old copy |
| A correction knew only the time up to which it had seen, and so not which of two rows it was for | `UpgradePointTest` | the keyed edit looks up the latest value before that time |
| A stand-in counted as an own row, so its delete under an old key did not reach the laptop | the scenarios, upgraded during faults | it has depth 1 |
| An own row that got a new key on the picture lost the host's edits, and a new code of an own course went home as a correction | `PictureTest`, in 11 of 40 seeds | a keyed edit can name a former key, and an update goes to the own row alone |

`PictureTest` types the same random edits on pictures and on upgraded peers that are offline, and compares every answer and the final tables.

## Results
`crosswalk-lab week` of 0487a0a loaded 24 peers with 60,000 rows, on four cores of a busy machine. It then sent 50 edits a second for 130 s, while the peers were upgraded one by one in a random order, which took 200 s.
No edit was refused. The upgrades ended 38 to 65 s after the last peer's start, and the workload's model found **0 differences in 88,026 rows**. That is one run.

Twelve peers with 500,000 rows, 92,000 at the largest, were upgraded at once without their laptop, on the same cores and with heaps of 256 MiB. All answered after 29 s, and were done 52 s later.
**No row was listed as changed**, and once the laptop had followed the model found 0 differences. That is one run too. 300 peers were not tried.
