# Listing the readers of ids

## The problem

At fe4aa5a3 a row of the surrogate week made 39 puts and 12 scans, where a standard one makes 9 and 1. Of the puts, 29 listed a speaker as the reader of a slot.
Counting listings and scans by the code that caused them showed four things.

1. An id is a code in what arrives, and a named placeholder in what shows. Each spelling had its own slots and its own index entries, so a name of two ids was looked up four times.
2. Each id was asked for its bindings, five to ten times in a step and again by admission. Few ids have any.
3. A guard with an id is no prefix of a key. So each of a hub's rules joined the exam's section, course and student, and then scanned for its own enrolment.
4. To choose its id, a new exam foresaw its parents' choices, and was listed under its student, section and course. Each change of such a parent then stepped the local speakers of all its exams. On 100 peers that was 39,580 runs for 46,053 rows, of which 48 said anything.

## What was done

`count --surrogate --peers 16 --rows 80000 --rate 400 --seconds 19 --seed 5273`, for each derived row. Counts repeat exactly, and no row differed.

| change | puts | of those, listings | scans | gets |
|---|---|---|---|---|
| fe4aa5a3 | 45.3 | | 19.4 | 8.3 |
| A code and its usual id share their slots and their index entries. A row's slot stands for the bindings of its id, and a speaker is found by its own id without a listing. A filter knows the values that no binding has had | 24.2 | 13.3 | 9.5 | 5.2 |
| One scan gives a student's campuses, and the rules for others are not begun | 21.3 | 10.4 | 7.6 | 5.2 |
| A new row without a namesake, whose parents have had no other name, does not read them | 19.7 | 8.8 | 6.7 | 4.9 |

Two more changes only spare work in the heap. Working out a fill's owner once took a row's allocation from 169 to 144 kB. Reading a row with one life among its spellings like one under a single key took 6% more off it, on 14 peers.

On a seed and size that were not tuned on, `--peers 30 --rows 50000 --rate 350 --seconds 12 --seed 911`, old and new ran side by side on a busy machine. The new build also has that day's other changes of the core.

| | µs for a row, three runs | kB allocated | puts | scans | µs in the load |
|---|---|---|---|---|---|
| fe4aa5a3 | 603, 654, 589 | 210 | 38.8 | 11.8 | 298, 250, 235 |
| with all of it | 426, 512, 406 | 102 | 17.1 | 5.8 | 243, 205, 192 |

On 76 real peers and a quiet machine, the first change alone took a row from 3,550, 3,759 and 4,050 µs to 3,208, 3,343 and 3,715, and one of the load from 1,454 to 1,239.

## The invariant

A change of an item wakes every speaker that has read it. `Reading` decides what need not be listed, and `Audience` is its reverse. `NoSpeakerIsBehind` steps every speaker again in each quiet phase of the simulator, and none may have anything to send.
With the waking of an id's bearers taken out, it failed 6 seeds of 30. It also found two older faults: [one is mended](bugs/a-value-that-no-rule-reads-woke-no-moved-row.md), and [one is open](bugs/an-undone-move-leaves-a-speaker-unwoken.md).

The filter and the look for a student's campuses may only spare work. The sequential run has neither, so the simulator compares with a meaning that lacks them.

An earlier store has its indexes migrated. Its speakers stay listed under the old slots until they have all been stepped again, so until then both kinds are woken. The old listings are never deleted.

## What failed, and wrong guesses

- **The listings were taken for the main cost.** In one JVM they were a tenth of the time. Halving all operations of the store gave a tenth on real peers.
- **The first rule for a newcomer was too wide.** It asked whether the births that a reference names had been renamed, and a gathered section names none. Its id was then chosen a round late in two scenarios, which passed, and depended on arrival in one simulated case.
  Now only a row that names its parents is spared, which costs one listing. A probe found no step in 1,268 scenarios in which the spared row would have found a namesake by foreseeing. That is evidence, and no proof.
- **One slot for a row and its bindings** would have woken every local speaker that only resolves a reference at each change of its parent. So the row's slot stands for the bindings, but not the reverse.
- **Not built:** listings that end with their transaction, which would have kept the foresight exact but saved no put; and a filter in the store, since every new binding would then outdate a large commit's branch.

## What stands in the way

The surrogate week does not carry 5,000 edits a second. On 300 peers and 32 cores, with the first three changes, 2,000 a second were valid at 2,562 µs a row, and at 3,500 the largest campus was 1% idle and collapsed.
What is left is spread evenly. Of the engines' time in one JVM with the first compiler, making claims is 17%, writing 14%, showing 12%, own edits 11%, local speakers 9%, joins 7% and waking 7%.
An exam gives four claims with three hashed names at each hop. The next steps would be:

- No local speaker for a row that is alone. It would be woken through the indexes by a namesake, a move or a binding. That is at most a seventh of a row.
- Fewer reruns that say nothing. On 100 peers they are 9,644 of 77,000 remote runs, mostly after a change of a student.
