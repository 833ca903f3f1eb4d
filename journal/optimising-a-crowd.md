# Optimising a crowd

**Problem.** Nine tenths of a peer's time in a crowd are its engine's thread, running the first compiler's code. A trial on ddbad5c7 took 40% off that thread, by optimising every peer at its start from the profiles of a whole grading week.
But 300 peers then answered after 242 s and not 60, and a load that came earlier brought the network down.

**Outcome.** The build desugars the jar, which helps from the first second. A crowd then optimises itself on idle cores, by the profiles of a rehearsal.
**That does nothing for a load which fills the machine from the first second**, and [no way of compiling can](#why-a-full-machine-is-not-optimised). Since then [the largest peers go first](the-last-campus.md#who-gets-the-cores).

## Method

Most figures compare groups of 10 to 13 peers within one network of 64, on eight cores that other work shared. Each is the engine threads' time, against a control group in the same seconds and against the same peers' time in an earlier run. Differences under 10% say little.
*Quiet* figures are single runs of 300 peers and 1.5 million rows on 32 otherwise idle cores.

## Desugaring

The first compiler calls into the JVM for each capturing lambda, and through method handles for switches on types and records' `equals`. The class cache links those calls ahead, but does not change that.
Plain classes took **7, 10 and 9%** off the engine's thread in the trial on ddbad5c7. We have not measured that again.

| tool | why not |
|---|---|
| D8 8.13 with `--classfile` | It removed all such calls, in 39 s of processor time. But it makes records plain classes, and the JSON library and `Compiled` read them by reflection |
| ProGuard's backport, Retrolambda | Not tried. As far as we know they stop at Java 11, and so know neither records nor switches on types |

So `tools.desugar` does it, with the JDK's class-file library. The jar and the tests take its output. One test compares it with the JVM's own way, and one verifies every class.
That found annotations of local variables with stale offsets, which the JVM ignores.

## Who decides what is compiled

| | engine's thread | optimising compiler, s a peer | |
|---|---|---|---|
| The JVM's own rules, with the rehearsal's profiles | +12% at first, −33% after 100 s | 9 at the start, 17 in all | It compiles when it is busiest |
| That, waiting for 16,000 calls and not 2,000 | +11%, and −20% after 140 s | 9 and 14 | |
| The code that those rules begin with, never optimised | **+15%** (8 to 26) | | It counts every call, and each counter is a cold line of the cache |
| On request, with the JVM held at its first level | +28% and +98% at first, then −20% at best | 22 | Wrong guess 2 |
| On request, without speculation, and without loading the profiles first | −1%, and −21% after 40 s | 22 | Wrong guess 3 |
| That, only the best 1,000 methods | −4% | 4 | Wrong guess 1 |
| On request, with profiles and with the usual speculation | −17%, −8%, −26%, −29% | 21 | 2,264 traps in ten peers |
| **On request, with profiles and without speculation** | **−17%, −19%, −29%, −30%** | 25, and 2.3 for the profiles | 77 traps |

The last two lines give four spans of 12 s from the start of a load. The first three lines are options on 382da708, and the fourth is 11b94f87.

The JVM's own rules cannot start on plain code and optimise it later. So `Compilers` uses HotSpot's diagnostic interface, `-XX:+WhiteBoxAPI`. That is no standard, so it is used only on Java 25, and a test holds it to what we need. Elsewhere a crowd stays on the first compiler.
Hubs keep the JVM's own rules, and now have the profiles too.

**An idle priority for the compiler's thread** was not built. Linux shares the cores among sessions first, so an idle thread of a resting peer still has that peer's whole share. A starved compiler also holds up its JVM's collections.
Instead a peer looks at the number of runnable threads at a random moment, and compiles for 40 ms if a quarter of the cores are free. On the quiet machine 300 idle peers compiled on 16 cores. When 5,000 edits a second came, the compilers' time stopped growing.

## Wrong guesses

1. **That most of the gain is in few methods.** The flight recorder ranks them by samples for each millisecond of compiling, and the best 1,000 have half of the rehearsal's samples. They gave 4%. A crowd pays for cold code, which a rehearsal in one hot JVM does not show.
2. **That the JVM could stay at its first level between requests.** It then does not count traps, so optimised code that has guessed wrongly is never replaced: one peer fell back to the interpreter 90,000 times at one call.
   On the quiet machine, peers that had compiled for 5 s each made a run void, with a p99 of 23 s.
3. **That a request finds the profiles.** By our reading of HotSpot, the compiler fetches them after it has noted how often a method ran, and so takes its branches for unknown. Compiling each method with counters, and at once without, loads them before.
4. **That any option may be added later.** `-XX:-UseTypeSpeculation` makes the JVM refuse the cache, and those peers took three times as long.

## Why a full machine is not optimised

On the quiet machine 5,000 edits a second kept 27 to 28 cores busy with peers, and in two minutes each got 0.1 s of compiling. Straight after a start the p99 was 4.7 s with the desugared jar alone, and 4.2 s with the rehearsal's profiles at the hubs. **Both miss the 2 s.**
Compiling regardless would pay only at the busiest peers, and has not been tried there. A middling peer uses 7% of a core, so it wins its 28 s back in half an hour, and a peer that uses 30% in six minutes.
What would help from the first second is less work for a row, or compiled code that processes share. Java 25's cache holds none.

## The whole network

These are runs of 30 s at 900 edits a second, with 64 peers on eight shared cores. A script gave the peers the number of runnable threads among themselves, since the machine had other work. Each line is one run, and the tick was free.

| | µs a row | shown from when due, p99 | slowest | GiB |
|---|---|---|---|---|
| straight after a start, and not optimised | 1,410 | 5.5 s | 6.5 s | 11.2 |
| again | 1,288 | 2.5 s | 3.1 s | 11.8 |
| **the load comes while profiles are loaded** | 1,354 | 3.1 s | 3.7 s | 13.4 |
| all optimised | 1,067 | 3.6 s | 3.8 s | 15.4 |
| again | **935** | **1.2 s** | 1.4 s | 15.6 |
| after another start, and not optimised | 1,348 | 6.7 s | 8.3 s | 11.4 |
| **the load comes while all compile**, 6 s of 28 having been done | 1,140 | 1.9 s | 2.4 s | 13.5 |

After the first five, none of 3,027,013 rows differed. **The final design has not run with 300 peers.**

## Costs

- The first `up` of an installation rehearses for about 40 s. On the quiet machine 300 peers answered after 118 s that time, against 90 s with the shorter rehearsal before, and after 73 and 77 s later.
- An optimised peer had 34 MiB more than its control group, and up to 60 more than before in the runs above. At the full size 100 peers have 22 to 23 GiB, so that would make 26 to 29, and the limit is 28.
  Two full collections free 13 MiB of replaced code. They were added for the last two runs above, after which the first 29 peers to finish had 219 MiB each, against 182 for all after the first run.
- A peer that is started alone has no cache, and so gains only the desugared jar. That gain has not been measured.
