# A peer's cost and the size of the network

**Problem.** Every peer parsed all mappings, and worked out the atlas and the graph of effects for the whole network. At 300 peers that was three quarters of its main thread's start, and
[at 3,000 it took 33 s](planning-3000-peers.md). Each edition was parsed whole, and every laptop is an edition. A new laptop also reopened all peers of its folder.

All figures are from six cores of a shared 32-core AMD EPYC machine with a load average of 55 to 125. They are processor time, and the same start differed by a fifth between rounds.

## Options

| option | why not, or why |
|---|---|
| Faster algorithms, or one analysis for mappings of one shape | Not built. It stays linear: 2,700 laptops are 25,000 mappings, and only reading and hashing their files takes 0.4 s |
| Give each peer a network without the far mappings | Not built. Cycles, placeholders and the reach of a stuck change depend on them, and so do the stored numbers and fingerprints. Code that expects the whole network would be wrong in silence |
| Each peer keeps what it has worked out | Not built. Its first start and every change would cost as much as before |
| **Work it out once for a folder, and load lazily** | The answers stay the same, and code that asks for too much is only slow |

## What was built

- `EditionLine` has each peer and mapping once, with the editions that have it. Editions are parsed and numbered by what they change.
- `Findings` and `EffectGraph` are plain records. The graph is now the same for all peers: each finds its own landings in it when an outage first asks, and a node that relies on a constant has a twin for when that is overruled.
- `host.archive` writes any records, and reads the items of long lists on demand. Only the build that wrote a file reads it, so it is no format. It has 3 MB for 300 campuses, 24 MB with the laptops, and 33 MB for 3,000 campuses.
- A peer whose data has an earlier edition compares two programs. So the folder keeps the file that each peer last ran.
- A peer does not reopen for another campus's laptop. It only learns the names, for `why` and receipts.

A throw-away program compared the numbers, the atlas and `Reach` of the build before with those read from an archive: the scenarios, random cases of the chase and the simulator, random cycles of inventions,
200 random lines of editions, and the week's 300 campuses. All 1,518 agreed, except that a peer without any mapping now always counts as feeding itself.

## Results

The processor time for a derived row is that of [`count`](../docs/development/benchmark.md#three-thousand-peers), three runs each, the first two kinds alternating. No row differed.
A start is that of one real process with empty tables, a class cache and both compilers, three runs each. Its laptops had one course and one edition each.

| | 300 campuses | with 2,700 laptops | 3,000 campuses |
|---|---|---|---|
| µs for a derived row | 149, 154, 155 | 179, 185, 187 | 107, 113, 116 |
| rows checked | 530,183 | 716,735 | 2,496,442 |
| start of the hub, s | 3.5, 3.6, 3.7 | 3.2, 3.5, 4.1 | 4.2, 4.4, 4.8 |
| of a small campus | 2.3, 2.3, 2.4 | 2.3, 2.5, 2.8 | 2.8, 3.0, 3.3 |
| of a laptop | 2.9, 2.9, 3.1 | 2.5, 2.6, 3.2 | 2.8, 3.0, 3.1 |
| resident MiB of those three | 180, 181, 176 | 192, 189, 183 | 198, 182, 181 |

Before, the hub of 300 took 7.4 to 8.2 s and 222 MiB, and a small campus 7.3 to 7.7 s. In an earlier round the medians with 3,000 campuses were 1.28, 1.14 and 1.12 times those with 300. That hub has 912 mappings of its own, against 168.

Two figures flatter. The laptops' rows and edits add a third to the derived rows, so the run as a whole costs 1.6 times as much. With 3,000 campuses the catalogue's cheap rows are a larger share, and the JVM is warmer after the longer load.

## What each change gained

| change | before | after |
|---|---|---|
| The compiled definition, with a peer that `up` starts not reading the folder again: a start at 300 | 7.4 s | 2.7 s |
| Of that, not reading the folder, with the laptops | 0.4 s | none |
| Conditions are tested as soon as their variables are known: a row with the laptops. It was measured together with the change to ways below | 217 µs, 130 KB allocated | 186 µs, 80 KB |
| The same without laptops | 144 µs | 149 µs, within the noise |
| No laptops in the search for a way to a page | 2.7% of that run | under 2% |
| A search by route keeps its decoded edges: at 300, with the laptops, at 3,000 | 1.1, 5.3, 18 ms | 0.4, 0.4, 8.6 ms |

The cost elsewhere: that search took 0.3 ms at 300 while the graph was on the heap, and a peer's first outage now costs it 25 ms, or 70 ms at 3,000.

## Wrong guesses

- Gossip was expected to grow. In these runs it does not: 378, 369 and 312 bytes are sent for a row. An idle peer uses 0.8%, 0.8% and 1% of a core, and its status lists only its own links.
  What grew was at the campus, where each exam met some twenty rules of nine laptops, and looked up its parents for each.
- A new laptop was feared to change far peers' programs, since it closes cycles. For six laptops at three campuses, only the campus's own program differed.
- Lazy loading is easily undone. Two loops over all mappings showed only in profiles. `CompiledTest` now counts what a campus and its laptop load as they open.

## What still grows

- `crosswalk laptop` checks and compiles the whole network: 56 s of processor time, and 34 s in all, beside 2,700 others. The first start after an upgrade compiles too, in about 40 s at either large size.
- Retiring a laptop still reopens every peer of the folder.
- A search by route, which only outages need, is 20 times as dear with 3,000 campuses. Searching from both ends should mend that. No outage was run at that size.
- Commands, and a `peer` that is started by hand, read the folder's files to see whether they have been edited. `sql` takes 3.8 s in place of 2.6 s.
- `GET /v1/network` lists everything, and what it loads stays: 22 MB of heap with the laptops. Rows from format 9 or earlier load the first definition whole, for their old names.
- A folder from which many campuses run keeps a file for each edition that one of them last opened with.
