# What a derived row costs, a sixth time

**Problem.** On 300 real peers a derived row took about 1,250 µs, and the must is 700. The aim was to halve the core's work, by a short way for rows with one support, no edit and no placeholder.
**That was not reached.** A hot engine takes 8 to 13% less, which wins back what the last fixes had cost. Real peers take 0 to 5% less. Every change here leaves the stores' bytes as they were.

## Method

`count` now prints a digest of all that its engines put, which is the same before and after each change below, in the standard and the surrogate week.
Other work kept the machine full, and one build's times differed by half from run to run. So two builds ran **at once on one core**, with the first compiler, the serial collector and compact headers. Near-equal builds then agree within about 1%.
Unless a line says otherwise, each figure is one such pair, of `count --rows 60000 --seconds 4 --rate 1500` or of `count --surrogate --rows 20000 --seconds 4 --rate 500`.

## Each change

| change | standard: µs a row | kB allocated | surrogate: µs a row | kB allocated |
|---|---|---|---|---|
| for comparison, the fixes between 518cc288 and fe4aa5a3 | 383 to 437 | 62.3 to 70.3 | | |
| one class for growing and fixed lists, with no array for one element (a5cebf40; two cores, 8 s) | 373 to 354 | 69.9 to 65.4 | | |
| one class for all streams of collections, and no call into the JVM to copy an array (079e35b9) | 518 to 500 | 65.9 to 65.0 | | |
| keyed hashes and sealed keys are remembered by their values (deef260a), and plain rows pass the rules for shared and moved ones early (ce6cf253) | 372 to 346 | 64.8 to 60.8 | 494 to 446 | 113.4 to 98.2 |
| what a head makes of its mapping's text is worked out once (788e4307) | | 60.8 to 59.0 | 554 to 543 | 98.2 to 94.9 |
| no test for the list's class at each call (33e10c90) | 376 to 371 | | | |
| a name's columns are translated once, and a tried row is merged once | | | 512 to 507 | 99.1 to 95.6 |

The fixes had added no operation of the store. What their profile had more was mostly `SeenEntries.sortOut`, `Target.columnsMadeFrom` and `Provenance.hasATwin`, each of which worked out again what could not differ.

**Together they give less than those figures promise.** The branch `wip/plain-on-format-18` is fe4aa5a3 with all but the last line. In µs a row, fe4aa5a3 against that:

| | |
|---|---|
| the standard week above, for 10 s | 453 to 395, and 69.5 to 58.0 kB. Against 518cc288, 413 to 384 |
| `--peers 30 --rows 40000 --seconds 4 --rate 1200`, with the new seeds 21, 22 and 23 | 314 to 288, 353 to 326, 413 to 364 |
| `--surrogate --peers 20 --rows 15000 --seconds 3 --rate 500`, likewise | 577 to 522, 661 to 592, 647 to 560 |

## Real peers

Two networks of 12 peers ran side by side, with one seed, the first compiler alone and every row checked. Each figure is the peers' whole processor time for a row, in µs, in a run of 20 s after a warming one.

| | edits a second | first | second |
|---|---|---|---|
| fe4aa5a3; that branch | 600 | 943, 885, 865 | 928, 838, 819 |
| the same | 200 | 1,380, 1,214, 1,094 | 1,500, 1,219, 1,088 |
| with a test for the list's class at each call; without | 200 | 1,353, 1,253, 1,162 | 1,310, 1,245, 1,148 |
| as it is; allocation in zeroed buffers of 64 kB (`ZeroTLAB`) | 200 | 1,379, 1,302, 1,161 | 1,352, 1,320, 1,132 |
| as it is; the first compiler inlines 18 bytes and not 35 | 600 | 962, 866, 844 | 1,004, 934, 899 |
| as it is; it inlines 55, with three times the stack | 600 | 933, 812, 801 | 950, 847, 783 |

On a quiet machine, 75 peers on 8 cores at 1,000 edits a second took 1,525, 1,530 and 1,553 µs before the lists and streams, and 1,542, 1,531 and 1,497 after.
With 300 peers on 32 cores, 6be6a564 has most of these changes and many others. In one run each, a row took 1,292 µs at 5,000 edits a second, and 997 at 7,500.

## What stands in the way

In a profile of 24 real peers at fe4aa5a3 and 400 edits a second, turns were 49% of the processes' time, and RocksDB a fifth of the turns. **So the core's own code is two fifths of a row, and halving it would give 1,000 µs, not 700.**
That code took twice as long there as in `count`. We take that for misses of the processor's caches, which fewer instructions hardly touch. The machine has no counters to show it.

The short way was measured before it was built, with clocks round each join and each head in `count`:

| share of all turns | standard | surrogate |
|---|---|---|
| heads that give a row | 7.7% | 7.3% |
| heads that give a counted parent | 3.6% | 4.1% |
| heads that say nothing, mostly echoes | 2.6% | 8.7% |
| matches of which nothing is said, and joins without a match | 1.4% | 5.2% |
| all other matches | 1.9% | 2.9% |

**A way that made all claims at no cost would save 14% of a turn, or about 6% of a real row.** The rest of the speakers' third is reading guards and parents, and storing what is said. No method has over 1.5% by itself.

## Not built

| step | reckoning |
|---|---|
| Each head compiled to a function from claim to claim | At most the 14% above. Every exam of the week reads a parent, so it would repeat `Inheritance`, `Destination` and `Provenance`, which that day's cures changed several times |
| No join for what the mappings prove to be an echo | The mappings do not prove it. A child takes home what was entered here in its parent, so the parent must be read. The join also notices a row that comes back under another key, which `status` names |
| One claim of a parent for all its children | At most 4%. The claim takes its depth, its taint and its way home from the child |
| Sayings that are made again when they are taken back | The events that they were made from are gone by then, if a late change has retracted them |

**Wrong guesses.** That the two fifths of runs which say nothing are worth two fifths: they are the cheapest, and a tenth of the speakers' time. That a test for the list's class must beat a call through its interface:
once a call meets one class, the JVM binds it, and the test only makes the code larger.

The last trims (a250964b, 312a5872), about 1% together, were [taken out again](bugs/a-third-move-left-the-second-mover-behind.md).
