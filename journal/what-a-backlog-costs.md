# What a laptop's backlog costs its campus

**Problem.** Two million edits took 27 minutes where 15 are allowed, and the campus's one thread was the limit. Speakers were 57% of it, and over half of that was for speakers that were run again.

`count --peers 12 --rows 50000 --seed 3 --laptop-edits 60000` ran 153,000 remote speakers at the campus:

| runs | of | because |
|---|---|---|
| 51,000 | exams | they are new or corrected |
| 38,000 | exams, **all silent** | the student has a new faculty, which none of her campuses has on an exam |
| 27,000 | exams | the same, and one has |
| 18,000 | enrolments | they repeat their student |
| 19,000 | others | |

So nothing is particular to lateness. A backlog gives each student some thirty exams, and each update of her runs them all. Only the silent runs can be spared, since each transaction must show by itself.

| option | outcome |
|---|---|
| List a speaker under each column that its rules have read | Not built. It costs a put for many exams that are never woken |
| **When a column changes that only guarded rules read, look whether the row has ever had one of their guards** (`Interest`) | Chosen. It stores nothing. The campus's time fell from 10.7 to 9.7 s in one pair, and all peers' allocation by 6%. They send the same |
| Run a slice's speakers in parallel | Not built. Reading a row folds it, and changes the cache and the row's marks, so each worker would need rows of its own |

The look is made only for natural keys. With ids the guard would have to be sought under each spelling, and such runs are 1.5% of the surrogate week's.

Before that change, `week --peers 12 --rows 50000 --rate 100 --seconds 30 --laptop-edits 120000 --seed 3` absorbed 2,020 edits a second in one run, with live edits within 1.7 s. The campus's thread computed for 57% of the time,
and queued for a core for 21%. That is 283 µs an edit, from cold code, and would allow 3,500 a second on a core of its own. But that store fits into its cache, where the full one spent a third of its time in RocksDB.
**The two million edits have not been run again.**

## One edit that changes 10,000 rows at each of six hops

Nothing was changed. In virtual time it takes 69 ticks, and each relay 35 to 60 µs a row, of which preparing the step is two fifths. On a machine with a load of 117, real peers took 11 to 22 s.
By reasoning, the window is the next limit: a fan-out has three slices under way, and the chain is six deep. A wider one would put more rows before each live edit.
