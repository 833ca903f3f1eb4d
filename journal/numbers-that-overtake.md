# New numbers that overtake each other

**Problem.** A swap of two numbers that is refused as one transaction must be entered as three. On a triangle of campuses with a laptop, two students and five exams, the third took 38 s of a core on a busy machine. The profile was flat.

**The first guess was wrong:** that something flips until the limit of eight. Each step of a speaker and each event was printed with its round. What stands of the third transaction ends by round 16, and all later events sum to nothing.

| the third transaction, seed 0 | steps of speakers | events | of which taken back | last round |
|---|---|---|---|---|
| entered when the second has settled | 784 | 175 | 20 | 19 |
| entered 2 ms after the second | 28,517 | 6,057 | 2,961 | 47 |

**The cause.** A new number needs two or three hops to reach all routes. The next transaction overtakes those, and meets a student who has one number by one route and another by the next. What peers make of that does flip.
It is taken back when the earlier wave arrives, but by then it is a hop ahead of its retraction, and stays ahead round the cycle. [Pacing](third-pacing.md) ends such a chase. It began only after eight laps, and once an allowance of up to 5,000 changes was spent, and a change of a renumbered row is dear.

**The invariant.** What a transaction says of rows that an earlier one is still moving must not travel round a cycle ahead of its retraction.

## The options

All only decide when work is done, so none changes a result or a stored form. They were a few lines each in `Jobs` and `Pacing`, and only the last was kept.

| rule | steps for the third transaction | |
|---|---|---|
| Pace after one lap, without an allowance | 13,597 | Too late, and it would pace grading week |
| Pace everything | 1,088 | The bound. It stops a large network |
| Pace a wave that takes anything back | 3,733 | It would pace ordinary late edits |
| Pace a wave that takes back a later transaction's move, and that transaction | 3,053 | It would pace a late regrade of a student who has been renumbered since |
| **The same, only if the wave has itself moved a row on a cycle** | as above, on other seeds | Chosen |

Over seeds 2 and 3, the whole history took 27,242 steps before, 9,166 with the fourth rule and 8,246 with the chosen one. The fourth also marked every wave of which a paced message had come, and that made all the difference between the two.

| changes sent in the whole history | seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| before | 4,858 | 543 | 4,535 | 623 |
| now | 643 | 507 | 697 | 591 |

One transaction at a time sends 603 under seed 0. Seeds 4 to 9 now send 521 to 953. `QuickNumbersTest` compares the two.

The script of seed 1 of `nested_ids` sent over 2 MB with the timing of seed 13, and ended after 843 million iterations without that limit. With this rule it passes, after 175 million. There three moves by one peer overlap.

## The Nth number

Each former key of a student and of her children has a ghost. Each ghost speaks again, and merges all its former selves. That is a square. The cube came from `Succession`, where each former self searched all the others for its own predecessor, and then the list of parts for that one.
`Selves` now lists them by when they came and left, and the parts are a set.

| thousand iterations, on that triangle | 1st | 3rd | 6th | 9th | 12th |
|---|---|---|---|---|---|
| numbers given at home, before | 333 | 800 | 2,273 | 6,135 | 14,448 |
| now | 333 | 747 | 1,621 | 3,188 | 5,549 |
| numbers given by a host with ids, before | 621 | 1,622 | 9,866 | 16,728 | 51,237 |
| now | 621 | 1,522 | 7,022 | 9,682 | 24,388 |

The host's eleventh took 36 million, since parts of that one transaction overtook each other. All twelve of the host's took 16 s together, with the start of the JVM, in one run on two cores.
Iterations overstate the gain in time: `Succession` had 43% of the profile of 24 numbers, and has about a third.

## What is left

- The square. A ghost reads its heir, so that an undone correction is taken back under every former key. To let old ghosts rest would change the meaning.
- One transaction of that `nested_ids` script really flips until the limit of eight, to round 151. It moves an exam to the key of another on a ring of five, and the second exam's support comes and goes with the route by which the corrected key arrives. That was not cured.
- The rule has not been run in grading week with `--renumber`. It needs two moves of one row within a few hops, or behind one outage.
