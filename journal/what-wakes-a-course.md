# What wakes a course's exams, and why waves circled

## The problem

[The surrogate week](why-the-surrogate-week-collapses.md) had waves that circled for over a hundred laps. On 300 peers, 40 to 60% of the engines' samples were speakers that a changed parent had woken.
We traced each change that a wave sent, and counted each speaker's run by what had changed in the parent that woke it. All figures are counts of single runs of `count`, which repeat exactly. Nothing here was timed.

## A name goes by the route of its support

Each exam repeats its course. One support of the course speaks, but the code was read from whichever support had brought it by the shortest route, and a support's route takes in that of its name.
An exam that came by a short route for a few rounds so changed what all others said. That came back from the neighbour as a copy, which changed it again, one lap later each time.

`count --surrogate --peers 24 --rows 40800 --seed 5273 --rate 408 --seconds 15 --lag 1000`:

| option | at rest after | messages of the longest wave | outcome |
|---|---|---|---|
| fe4aa5a3 | 141 s | 1,146 | |
| No allowance in `Pacing` | 22 s | | The study's trial. It leaves the cause |
| **A name goes by the support's own route** | 12 s | 44 | Chosen. A row reads 737 bytes for 2,383. With a lag of 5 s, rest comes after 72 s for 1,128 |
| Every inserted value does | 12 s | 44 | b2a536eb. **It ran away**, see below |
| A name does, only if its tables are among the support's | 62 s | 164 | A section's name has been through the courses' tables too |

**The second form was a mistake that a run of real peers found.** We had widened the rule to titles, to make a test's count of writes flat. A title that another campus enters again travels against the supports, so two peers each preferred the way through the other.
In the third of three runs on 76 peers with seed 8101, all exams of the largest course spoke for 388 rounds. Several other runs of `count` had not shown it; replaying that very traffic did. With names alone, the deepest wave there has 60 rounds.

A wave is now also paced after 24 laps, whatever allowance is left. That is only a net: it shortens speculation, and not an oscillation of the meaning itself.

## Wake-ups that were in vain

| what changed in the course | share | now |
|---|---|---|
| A blank title was returned by a campus that had the course only by its code, and was taken back | about 9,000 of 30,000 reruns of exams on 24 surrogate peers | No news beside an entered value |
| The same came home as a support, and counted as a new insert, so all exams said something else at every peer | 8,900 of 10,000 in the **standard** week on 100 peers | No news. That week runs 7% fewer speakers, and sends 12% fewer bytes |
| A deleted exam left the course's updated credits behind | 2,500 of 80,000 on 24 surrogate peers with 300,000 rows | No news if a support has the same edit. Its gain was not counted apart |

Of those 80,000 reruns, beside 88,000 runs of exams for their own changes, these are the largest kinds that were left:

| cause | runs | of which say something | what could be done |
|---|---|---|---|
| A campus enters a course that it has already, with the same title; or undoes that | about 18,000 | half | See below |
| A real id, or a code that is first looked up | 15,000 | a fifth | Wake only those that have told it on |
| A student's own update, mostly of her faculty | 12,000 | a third | Note for each speaker which mappings it has matched. We put the gain at 4% of the work, and did not build it |
| A course or section gets or loses a support by another route | about 11,000 | a fifth | Not tried |

## What stands in the way

**A title that is entered again is later, and so goes wherever its course has exams, by each of them.** Its undo is worse: each peer falls back on a longer route that has yet to hear, until the routes run out. We saw 64 rounds on 76 peers.
Reading the first of the inserts that agree, as for names, took 6% of all speakers' runs away on 76 peers with eight times the real ids. It is one condition in `Derivation.read`. **We did not keep it**: a peer further on that has corrected the title between the two inserts
would go on showing its own, and promise 5 gives the cell to the later transaction. The cure is for a parent to speak once for all its children, which is a new design.

**Lateness itself adds little to the speakers.** With links up to 3 s late they take 16% more steps than with none, and a row reads six times the bytes. So most of that cost is in notices.

**Not traced:** on 300 peers with two million rows, `count --seed 5273 --rate 2500 --lag 300` had one ring on which each sheet took about 200 rewriting messages from the sixth second on. That run had the mistaken rule for titles, and was not repeated without it. Real peers with that rule still got dearer for a row in overload.
A turn is bounded by 8,000 steps, and with ids those took 1 to 3 s. `Budget` should weigh a step by the rows that it reads.

## A new number on a ring of five

Seed 1 of the simulator's `nested_ids` sent over 2 MB. Its new number [oscillates in the meaning](../docs/known-issues.md) to round 148, beside a stuck link. Two thirds of the bytes were notices: each level of the deep wave repeated all of its own each second, while the link caught up.

| option | outcome |
|---|---|
| Pace after 8 or 12 laps; after 1, 2 or 4 if the wave moves a row | Still over the limit, or too slow |
| No allowance | Passed once, with as many messages |
| Store a wave's messages together, whatever their counts of rewrites | The same run: they come one in a turn |
| **Repeat an answer of over 4,000 bytes only after 4 s** | It passes, with about three quarters of the limit. Other peers can hear 3 s later, for each hop, that a part of such a wave is no longer stuck |
