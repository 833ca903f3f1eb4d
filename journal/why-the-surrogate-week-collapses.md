# Why the surrogate week collapses

## The problem

At 518cc288, on 300 peers and one machine with 32 cores, the surrogate week shows about 150 of 5,000 edits a second. At 1,000 a second the slowest takes 47 s, and a row 5,200 µs. Those are single runs of a study, with `--rows 2000000 --seed 5273`.
A row's counts explain a factor of three or four, and the collapse is one of ten. The question was what grows with lateness, or with the network.

## What was measured

`count --seed 5273 --seconds 15`, with 1,700 rows and 17 edits a second for each peer, at eab605aa. The lines of the standard week with a lag of 5 s are of 518cc288, which also gave the same counts and the same rest for the surrogate week with a lag of 1 s.
Counts repeat exactly, and no row differed in the surrogate runs. Times for a row are left out, since the machine was busy.

| week | peers | lag of a link | at rest after the load | puts for a row | scans | keys scanned | bytes read | bytes sent |
|---|---|---|---|---|---|---|---|---|
| standard | 24 | up to 1 s | 12 s | 9.5 | 1.2 | 1.1 | 342 | 339 |
| standard | 24 | up to 5 s | 45 s | 19.3 | 13.5 | 23 | 10,168 | 2,957 |
| surrogate | 24 | none | 0.1 s | 38.4 | 12.3 | 4.3 | 673 | 472 |
| surrogate | 24 | up to 1 s | **141 s** | 40.4 | 16.5 | 9.9 | 2,371 | 616 |
| surrogate | 24 | up to 5 s | **1,128 s** | 55.8 | 32.4 | **468** | **185,803** | 4,328 |
| surrogate | 72 | up to 1 s | 75 s | 42.0 | 17.7 | 8.4 | 1,293 | 587 |
| surrogate, with no allowance in `Pacing` | 24 | up to 1 s | 22 s | 39.4 | 15.9 | 5.7 | 799 | 520 |
| the same | 72 | up to 1 s | 24 s | 41.1 | 17.2 | 6.2 | 903 | 548 |

## Three causes, which multiply

1. **A row is four times as dear with no lag at all.** Of its 38 puts, 28 list a speaker as the reader of a slot. That does not grow with lag or with the number of peers.
2. **One wave can run round a cycle for over a hundred laps.** Of 1,361 waves, half ended within 1.1 s and 99 in 100 within 3.5 s. One took 70 s, in 1,146 messages with 12,314 changes, and was all that moved for the last minute.
   It was a sheet that had been overtaken by a later transaction of its origin. Nearly all its changes lie at that later stamp, and are counts of three gathered courses: the support that stands for a course differs only in its route, comes, and is taken back one lap later, in ever higher rounds.
   `Pacing` lets that go on until its allowance of 5,000 changes is spent. The wave has about ten changes in a message, so that is hundreds of round trips, during which its origin seals nothing. Only its last 28 messages were paced.
3. **A link that is four seconds late counts as behind, and then waiting is dear.** Notices, refinements and `MissedChanges` were 35% of the samples with a lag of 5 s, and nearly none with 1 s. The standard week pays 30 times the bytes read for that. The surrogate week pays 80 times, since the long waves of the second cause stay open.

So a busy machine makes links late, late links make waves overtake each other, and those keep origins unsealed and peers behind, which makes the machine busier.

## What to try

The second cause [has been cured since](what-wakes-a-course.md).

- Count the allowance in laps, and not in changes. Without any, the rest comes six times sooner and a row reads a third of the bytes. That was only a trial: the allowance was made for bursts of the standard week on 300 peers, which were not run with it.
- Better, keep a support that differs only in its route from being news to a gathered parent, so that there is nothing to chase.
- List a speaker once for a joined row.

**Not traced:** the turns of up to 52 s on 300 real peers. No turn here took over 0.6 s, so they may need the large courses of the full size. **A wrong guess** was that a row's cost grows with the number of peers. From 24 to 72 it does not.
