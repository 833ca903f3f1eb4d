# A judge of random schemas

## The problem

At 518cc288 the judges found little, and testers with schemas of their own lost grades within minutes. Every judge had a few fixed shapes and at most four peers.
Two studies had judges in Python. One compared five kinds of student system with a dictionary, and failed 65 of 300 histories. The other tested each mapping as a plain query on 27 families of tables, and failed 168 of 900.

## What was chosen

| question | chosen | not chosen |
|---|---|---|
| Where do the schemas come from? | Up to eleven entities, of which each site keeps each in a form of its own. Schemas, mappings, edits and expected rows are all spelled from that | A list of families that somebody has written. It has only the mixtures that its author thought of, and most failures need a mixture, such as an id between two natural keys |
| What is right? | One register, whose rows have numbers that never change | Each mapping as a plain query, and a twin under the final names. Both follow from the register. The query passes a row that is lost at every peer, and the twin costs a second run |
| How are tables compared? | The register is spelled in the site's tables, and only placeholders for ids are read from the engine | Reading the tables back into the register's terms, which needs a second translation |
| What draws the edits? | The register alone, so a seed is the same history under every build | The tables that the engine shows. Seeds could then not be compared before and after a cure |
| Shrinking | Turns, moves, sites, roads, features and single choices of form. Each choice is a hash of the seed and its name, so dropping one leaves the others | |

A seed takes about three seconds of a core. The result of shrinking is a scenario, mostly of four to seven transactions on two or three peers.

## The judge's own faults

Of the first 74 failures that were shrunk, about 45 were read, and eight of those were the judge's. They were mended before any cure was measured with it.

- It let the correction of a gathered course take a road that none of its exams took.
- It let a peer accept the deletes of its own copies, of which the contract says nothing.
- It forgot that an exam which is entered at a flat campus types its course's title again, and so competes with a correction.

## What it finds

`shapes --seeds 1000`, by what went wrong first:

| | wrong rows | a wrong value | only an own id or note | an exception | held | refused | no rest | only `stopped` | all |
|---|---|---|---|---|---|---|---|---|---|
| 518cc288 | 65 | 21 | 16 | 11 | 36 | 38 | 2 | 33 | 222 |
| with the studies' patches, at ce5a0b67 | 62 | 11 | 17 | 11 | 28 | 31 | 3 | 23 | 186 |
| 70129c31 | 15 | 11 | 2 | 0 | 14 | 29 | 2 | 12 | 85 |

Those seeds also led the cures, so they flatter the last line. Three fail there that passed at first: 770, 771 and 859. Once shrunk, each fails at 518cc288 too.

It found an exception in the engine on a new code for a term, in about one seed of a hundred. It also showed that the studies' patches, which each passed all scenarios, made nine seeds fail that had passed before.

## What it lacks

It has no ranks, distrust, laptops, crashes or rows that two peers have entered, and it judges only at rest. A tester's own fuzzer, with heads that repeat their parents' values and with later undos, found regressions that it did not.

## At the full number of peers

The ring that a new number had broken was found by `week --renumber --seed 28412`. At ad9292aa, on a quiet machine with 32 cores, `week --renumber --peers 300 --rows 1000000 --rate 2500 --seconds 60` had no wrong row among 1.58 million in any of three runs. With the seeds 28412, 71901 and 71902 its p99 was 3.2, 1.5 and 2.0 s.
