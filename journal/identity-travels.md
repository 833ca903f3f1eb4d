# Identity travels

**The problem.** A reference travelled as a name, and each receiver resolved it by that name's present owner. A new number had six stored forms, and each fix mended one combination of two.
An exam that a cascade had missed was held, or went to the wrong student. An office's new number was a delete and an insert, so her home lost her id or had her twice.

**The rule.** A row is who it is, whatever it is called. Its identity is its birth, which every copy has already. Keys still decide which rows merge.

## The options

| option | result |
|---|---|
| Permanent ids made from the name at entry | With ids that all peers share, none of 3,000 histories went wrong, against 28 of 1,500. Not adopted: if north enters Bo under Ada's number by mistake, both get one id, and its correction renumbers Ada |
| Only the child's author follows | Not built. It is right once the author has heard. Until then every other peer shows the exam under the wrong student, and an author whose visit has ended never hears |
| The renamed parent's speaker moves its children | Not built. It costs nothing until a rename, but then each new exam of a swapped course reads all the others |
| **Each child's speaker resolves its reference, at every peer** | Chosen. At its first run, `IDENTITIES` went from 6 to 2 failures in 400 seeds, and 8 of the 21 kept histories with a gap passed |

## The design

### 1. A reference carries its parent's births

- An own insert or update notes in each reference the births of the parent that its author saw (`Cell.parents`). A gathered parent is nothing but its key, and is not noted. Nor is a reference by number without a cascade.
- A mapping passes the note on wherever it copies the reference, or spells it by the parent's name or id. A computed or gathered reference loses it.
- **Each peer resolves it by itself** (`Referents`). If the noted parent has another name here, and no support of the row that the reference leads to has a noted birth, the child's speaker gives the child a patch with the present name.
- The patch is no edit. The reference keeps its author, its age and its verb, so it is an echo on the way back. The renamer logs nothing for other peers' noted children.
- A child whose key changes by that stays stored where its author's edits reach it, and shows under the new key (`CorrectedKey`). Rows that come to one key in one transaction follow one by one, so Ada's late exam never merges with Bob's.
- A child of a deleted parent stays under that parent's last name. Of parents that were one by their key, it follows the last to leave.
- Only a parent that has had another name is listed in the index that children read. So a new title wakes no exam of any other course.

### 2. A new number for another peer's parent is a correction

It is one update of the key column, and goes home with or without `accept_deletes`. The row keeps its birth and its author. This needed little code, since exams could already show under a corrected key, and parents could not only because their children would have stayed behind.
An own row does not take a number that another own row has (`TakenKeys`): without that, a mistyped number merged two students at their home.
A copy that comes by another route takes the number too (`OtherRoutes`). A reference that the same transaction types, and that still leads to the same parent, counts as a cascade.

### 3. Several campuses

A row has the edits of the ghost that any of its supports has left last (`Succession`). A number that one peer deletes and another enters is the same student's (`Sameness`).

## What failed on the way

| first form | what went wrong | now |
|---|---|---|
| The note was one birth, tested against all that a life has shown with | North corrects Bo, whom it had entered under Ada's number: his exam stayed with her, and south's exam for her followed him | All births are noted, and tested against present supports |
| The patch competed like a cascade | Not built, since its age would have had to beat the insert, and it would have gone home as a move | It respells the winner |
| Cascades went on travelling beside the rule | The two chased each other. A return that repeated an uncorrected reference never came to rest | A noted reference is sent home only if an edit has chosen it |
| The parent was read as a merged row | In a swap each row is bound to the other for a round, and an own exam followed that. Its copies then took the way back for a delete | It is read by its own life |
| A correction that equals the stored key was dropped | The key fell back on the insert's note, and went to and fro on a ring | It stays the key's cell |
| A key was read from a row's first support | On a diamond the correction stopped where a shorter route gave the row, and home took the number back | Any support may bring it |
| A row knew that it was leaving only by a flagged end | A corrected key's end has no flag, so a swap on a triangle merged the two students for a hop, and never came to rest | Any end that leaves another route counts (`LOST_ROUTE`) |
| An own exam followed a number that was stored but did not show yet | A valid exam was refused in 12 of 60 terms | The patch is filed with the wave that it follows |
| An edit that left a reference's value as it was logged nothing | The exam followed its former course, although the code had passed to another | It is written anew |

## Cost

`count --peers 24 --rows 20000 --seed 9 --rate 1000 --seconds 5`, for each derived row of the run. It was run once each, and the second line includes other changes of that day. The machine was overloaded, so its times are left out.

| | puts | of which readers | scans | bytes written | bytes sent | bytes allocated |
|---|---|---|---|---|---|---|
| before | 9.16 | 2.84 | 1.40 | 1,114 | 273 | 64,928 |
| after | 9.98 | 3.66 | 1.52 | 1,179 | 287 | 68,232 |

Most of it is one local step and one reader's entry for each noted reference. Both could go: a parent's new name could wake its children through their foreign key's index, and a new child need only be stepped if its parent is listed as renamed.

### Grading week with new numbers is void

`week --peers 300 --rows 2000000 --rate 5000 --seconds 120 --seed 48213`, with and without `--renumber`, on the peers of 966ed79c. Each ran once, straight after its load, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
With the option, 1,200 students got a new number. Three campuses were offline, and 247 of the numbers came while a host was. Edits that lay behind that outage are not timed.

| | `--renumber`, run first | without | must |
|---|---|---|---|
| the slowest edit, from when it was due | **26.8 s, so it is void** | 3.2 s | 10 s |
| p50; p99; p99.9 | 3.0; **16.1**; 20.3 s | 0.86; 1.98; 2.4 s | p99 2 s |
| acknowledged, p99 | **5,304 ms** | 247 ms | 250 ms |
| rows that differ | none of 4,290,532 | none of 4,292,020 | none |
| deliveries lost; queries failed | 0; 0 | 0; 0 | none |
| held with nothing missing | 5.2% | no outage | 10% |
| µs a derived row: in the run; in the load | 1,687; 538 | 1,200; 419 | |
| seconds of a core: engines; compilers; collector | 3,067; 642; 172 | 2,687; 85; 61 | |
| idle cores | 0.9 | 4.0 | |
| turns over a second | 480 | 0 | |
| memory; disk, afterwards | 61.8; 6.4 GiB | 57.3; 5.8 GiB | |

**The rows are right, and the cores ran out.** Every kind of edit was about as late, and the five slowest were new grades that were due between seconds 94 and 103. The long turns queued for a core for five sixths of their work.
The engines took 23% more for each derived row, but the compilers added more than they did. We guessed that strained peers began to [optimise their code](optimising-a-crowd.md), which strained the others. **That was wrong**: see below.

These two runs do not say what new numbers alone cost. The option also brings the outage and the cascades, and its run came first on that machine, where even the load took 28% more for a row.

The same run with `--renumber`, of the same commit, on another machine of that kind, was valid: p99 3.8 s, slowest 6.6 s, acknowledged in 406 ms, 1,591 µs a row.

**The compilers were not the cause.** After an outage the driver waits 20 s on an idle network, in which half of the cores optimise, and it counts those seconds too. So the µs a row of such runs are too high by about a sixth.
A third run, of 90 s at 383a7526, was sampled apart: the compilers had 592 s in all, and only 194 of them by the end of the load. Of the 136 peers that began to optimise, two were strained. The rule for strained peers was therefore left as it is.
That run was barely valid: p99 6.1 s, slowest 9.6 s. From second 16 on the engines took 23 to 25 cores, the compilers 1.3 to 1.8 and the collector about one, and 1.3 to 2.5 were idle. A plain week has 22, 1.1, 0.5 and 4.
So the machine is simply full, and a slower one tips over. The rehearsal had no new numbers, so every peer compiled their code at the peak; it has them now.

**That did not cure it.** A fourth run, of 120 s at 2e072ed2, was void and the worst of all: p50 6.6 s, p99 21 s, slowest 44 s, acknowledged in 10.8 s. None of 4,290,532 rows differed, and 5.4% were held with nothing missing.
The engines had 3,065 s of a core, as in the first void run, 0.6 cores were idle, and the host took 0.9. Its load also took 586 µs a row, where the same load took 401 on another machine that day. The five slowest edits all came from c063, between seconds 80 and 85, and we do not know why.
That commit has [the even tick](what-a-turn-is-worth.md#the-shape-of-the-tick), which on so full a machine is about 145 ms where the old one was 200. **It may have made the overload worse**, and the two were not compared there.
Next: compare those ticks in this week, run `--offline 1` without new numbers, and take off the engines the three cores that this week adds.

## What is left

- **Little code has gone.** `PassedKeys`, `Following`, the pins of `Drafts` and `TakeOvers` still serve the references without a note: those without a cascade, and gathered parents. `TakeOvers` also serves a new key for another peer's exam.
  Earlier logs now [find their note](references-of-earlier-logs.md). The next step is to note references without a cascade too. Then the travelling cascade and the pins can go. Making an exam's move a correction would end `TakeOvers`.
- A campus that renumbers a student whom it has entered, and another campus too, hides the other's row at itself. It should show under the old number (`LEDGER` with `SHARED`).
- If home keeps a student under her old number because the new one is taken, nothing lists that. The host shows the two as one, and its undo is refused.
- A peer without a table of students notes nothing, so its late exam is still held.
- An exam for a student who was deleted and entered again keeps the first birth. It follows her later new number only as one without a note does.
- While a peer holds a new number, an own exam for that student is refused there. Its patch would have to be hidden with the held transaction.
- A student who is only gathered from flat rows still gets a new number by a delete and an insert.
- `simulate --with campuses,key_reuse,undos --only 5129,5151,5198` disagrees with the oracle of holds. In 5129 the hold looks right. 5151 holds needlessly after a row was entered under a deleted one's placeholder.

## A new number round a ring with holds

Seed 1 of the simulator's `nested_ids` renumbers a visitor at a laptop, on a ring of five with invented ids and standing holds. As a delete and an insert that stayed at the laptop, the whole seed took under 50 million iterations at ddbad5c7. As an update at every peer it took 286 million, and the limit is 200.

Sampling the counted iterations put a third in `PastRows.namesOf`: each time that a settlement held or lifted a transaction, history worked out again all names that each related item had ever had. Readers have seen only those from before the first time, so `Listings` now adds an item once in a step. That leaves 195 million, mostly in speakers, a third of that in ghosts. The seed passes narrowly, and what is left is still four times the old cost.
