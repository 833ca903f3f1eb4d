# What a row passes on

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** Filters and keys must use a cell's winner, and a winner can depend, round a cycle, on what was passed. That is
negation in recursion: it can have two stable answers, or none.

| option | outcome |
|---|---|
| Two layers: first everything that could be derived, then the winners among that | Needs no history and has one answer. Rejected by reasoning: the first layer sends rows that a mapping no longer selects, such as new grades to a campus that the student has left. |
| Iterate from nothing, with a bit for each round | The same leak: a peer's own old value wins the first round. |
| One version for each row, not for each cell | A row at A with B's correction rests on B's version, which rests on A's older one, so every edit would close its own support (reasoned). |
| Stamp order with phases, where incumbents keep their place | The models' meaning. The pick is a state machine that a late transaction must replay. |
| **Stamp order with phases, and a pick without state** | An entry passes if it is there now, and nothing better was there a phase before. That is set algebra on lifetimes, so one function serves the first arrival and every correction. |

## What went wrong

- **Passing only the winner.** Three peers that rank each other in a circle oscillated on a plain copy mapping, and guessing
  through the phases did not finish in 25 s. It also let a relay's ranks overrule those behind it, which an independent reading
  of the promises rejected. Now a loser travels as a carrier whenever anybody's trust could prefer it. Networks without ranks
  pay nothing, and the same rule cures distrust at a distance.
- **Ending a pass where another covers it.** This kept one live pass for each value, and looked harmless. In grading week on 100
  peers, the covering pass rested on the covered one, and the two chased each other up the phases: 15 rows of 1.1 million
  were wrong. News now has only semantic causes. Some thousands of small random networks had not found this; the workload's
  check of every row did, in its first 40 s.
- **Stopping a value whenever it loses.** A campus with letter grades joins each exam with its scale, so the course rows that it sends rest on the grade. A correction
  came home by way of those rows, stopped the old grade, and so took away its own route. On a ring of six, one such correction did not finish in 20 s. Ending disputes
  after one spell, not three, still took 44,000 picks of an advert; after two, 500,000. Dropping the join by its foreign key would have sent rows that the mapping
  does not select (not built). Now a loser goes on passing if the rules cannot tell it from the winner, and there is no dispute. The price: if a new grade is missing from the scale, and so
  is held at that campus, the old one goes on supporting the row further on. A scale that may give NULL does tell values apart,
  since the old grade would show through.
- **Making bindings wait a phase**, as converted values do. Rows vanished for a phase between two bindings, their offers vanished
  with them, and two placeholders for one course flapped without end. Bindings now pass at once.
- **Treating every joined row as a look-up table.** A student's faculty then took the stamp of the exam, and a later update lost to
  an earlier correction. A row whose key the head keeps is now a source of its own.
- **A flat limit on invention.** Six peers that each invent at each other did not finish. A value is now made from a placeholder only once on a cycle.

How a dispute with no stable answer ends has [a page of its own](disputes.md).

## Many matches, one row

Each exam derives its course. Sending every derivation makes the course's record grow with its exams, and triples the
messages (reasoned). So the sender keeps an export row that passes one, and runs the join again when that one ends. The price is churn: deleting the
exam that witnesses a course sends all its exams again, 130 to 190 KB of log for 60 exams two hops on, against 2 KB for an update. A random delete hits
the witness once in n, so the mean is flat, but deleting oldest first is quadratic. [Anchors](renewals.md#anchors) have since removed most of that.
