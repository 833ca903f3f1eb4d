# What a turn is worth, and why a peak cannot pay for optimising

**Question.** Two levers were thought to be large: fewer turns, and a few cores for the optimising compiler during the peak. **Neither gave a change that we kept.** Later [an even tick](#the-shape-of-the-tick) did, with more turns and not fewer.

## Method

300 peers, 1.5 million rows at first, seed 41027, 5,000 edits a second, on 32 quiet AMD EPYC cores. Each peer counted its turns and their processor time, and took a new tick while it ran (c5b6f959).
Each line is one run of 20 s, in the order given, and the rows were not checked. Each adds half a million changes, and a row got dearer as they went on, so the last two lines say little.

## Turns

| a turn that | a second | ms | cores |
|---|---|---|---|
| answers a client | 954 | 3.9 | 3.7 |
| takes a frame of over 150 bytes, which mostly has rows | 3,720 | 3.8 | 14.1 |
| takes only short frames, and shows a step | 1,143 | 1.8 | 2.1 |
| takes only short frames | 1,422 | 0.9 | 1.3 |
| is for a read or a timer | 82 | 7.5 | 0.6 |

A second has 1,000 transactions and 25,800 changed rows. So **a transaction takes 7 turns, 6 syncs and 12 frames**. No kind of frame goes to bystanders, and turns for answers alone are 6% of the time.

| peers, by their load | cores | turns a second | tick, ms |
|---|---|---|---|
| the first 3 | 1.4 | 529 | 2 |
| the next 7 | 1.6 | 533 | 11 |
| the next 30 | 4.8 | 1,467 | 17 |
| the next 110 | 8.5 | 2,649 | 39 |
| the other 150 | 5.5 | 2,142 | 58 |

## The tick

| | turns a second | engines, cores | acknowledged, p99, ms | shown from when due: p50; p99, s |
|---|---|---|---|---|
| **as it is**, 36 ms on average | 7,322 | 21.8 | 159 | 0.64; **1.42** |
| at most 25 ms | 8,520 | 24.0 | 244 | 0.67; 1.48 |
| none | 11,251 | 26.5 | 488 | 0.91; 2.93 |
| always 100 ms | 3,764 | 18.5 | 133 | 1.02; 1.93 |
| at most 25 ms, and a niceness of at most 4 | 8,336 | 25.5 | 586 | 0.90; 2.34 |
| at most 25 ms, and slices of 12 ms in the scheduler | 7,945 | 25.4 | 394 | 1.03; 2.39 |

The first four fit **1.05 ms a turn, and 14.5 cores for the rows**. So turns are a third of the engines' time, and halving them saves a sixth and costs half a second. The tick that we have is at the best point of those tried.

A tick that follows the queue within 0.3 s, and not 2 s, was tried twice beside the usual one, in both orders. Its p99 was 2.29 against 1.68 s, and 1.80 against 1.58 s.

## The shape of the tick

**That last conclusion did not hold.** The tick grew with the 1.7th power of how long a thread queues, to 200 ms at 3.3 times its running time. Each peer's measure is noisy, so a few peers had very long ticks while over six cores were idle, and the busiest had next to none.

300 peers, 6 million rows, seed 5171, 5,000 edits a second, 32 cores. The switches are in c137127a. Each cell is one run of 30 s, with no restart between runs and no check of the rows. The second series ran in the opposite order, on [plain lists](fifth-cost-of-a-row.md).
Peers optimise themselves between runs, so **later runs are favoured**, and those of the second series follow two idle minutes. Only the first series has a run of the old tick to compare with, and that came first.

| | first series: p50; p99, s | edits over 1.5 s, of 150,000 | µs a row | idle cores | second series: p50; p99, s |
|---|---|---|---|---|---|
| the old tick | 0.78; 1.78 | 3,987 | 1,294 | 6.6 | 0.84; 1.80, before those minutes |
| at most 55 ms | 0.62; 1.40 | 320 | 1,284 | 5.9 | 0.51; 1.15 |
| a memory of 8 s, and not 2 | 0.72; 1.69 | 3,020 | 1,306 | 5.5 | 0.49; 1.03 |
| a niceness of at most 9, and not 15 | 0.69; 1.54 | 2,074 | 1,301 | 4.5 | 0.43; 1.30 |
| a niceness of up to 19 | 0.69; 1.97 | 5,756 | 1,272 | 4.6 | 0.48; 1.32 |
| three fifths of the old tick | 0.55; 1.37 | 557 | 1,274 | 4.2 | 0.47; 1.20 |
| 30 ms for each time that it queues, up to 20 ms, as the least | 0.58; 1.46 | 1,264 | 1,235 | 4.6 | 0.52; 1.87 |

The three that flatten the curve had the best medians of the first series, and the second series tells little apart. So the tick is now a straight line, which lies between those three: 28 ms for each time that a thread queues as long as it runs.
It still reaches 200 ms, which an overload needs. **That line was not itself run beside the old curve**; it ran at [the full size](where-the-time-goes.md#with-an-even-tick-abbccc91).

In most of those runs the late edits were those of the first second, although the peers' code was warm. So a peak's first second is slow for another reason too: the tick begins at nothing, idle peers are compiling, or the driver's own JVM is cold. We have not told those apart.

## Why optimising does not pay during a peak

This is reckoned from [earlier trials](optimising-a-crowd.md), and was not run. 25 s of compiling take 30% off a peer's thread, and the best 4 s of them take 4%. So there is no small set of methods with most of the gain.
A peer that uses the share *u* of a core wins its time back after about 83 s / *u*:

| peers | *u* | after |
|---|---|---|
| the first 8 | 0.2 to 0.5 | They are optimised during the start already |
| the next 30 | 0.16 | 9 minutes |
| the next 110 | 0.08 | 18 minutes |

Four cores for ten minutes would optimise a third of the peers, and leave none to spare in the minutes that decide the p99.

## Calls of lists

Stubs for interfaces take 7% of the engine's thread, and `size` and `get` of the JDK's three lists a further 3%. Two rewritings of the core's classes were tried in `count`, side by side, with the first compiler.

| | µs for a row of the run | |
|---|---|---|
| a static method that tests the list's class, and calls it directly | 675, 693 against 584, 596 | two runs |
| one final class for all fixed lists, whose `size` and `get` are inlined | 529 against 507 | one run, on busy cores |

## What stands in the way

The rows themselves take 14.5 cores with few rows, and 20 after a restart with more. That is 0.56 to 0.8 ms for a changed row. `count` takes 0.5 ms for a derived row with the first compiler and no disk, on a busy machine, and 0.13 to 0.15 with the optimising one.
So most of it is the first compiler's code running a flat profile, and not cold turns. A crowd is quick while about five of its 32 cores are idle, and late by seconds with two.
10,000 edits a second need compiled code that processes share, as a native image has, or a row that does half the work: every grade still comes back as an echo on each hop.
