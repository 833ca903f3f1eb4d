# The third core's meaning: one at a time, with ghosts and returns

**The problem.** Of 208 bugs in the second core, 109 came from three decisions: an edit of a derived row was a patch that had to find its way home, a row had no identity, and each cell was dated alone.

**The options** were three sequential models, which are in the history with their 104 scenarios.

| model | its idea | what it costs |
|---|---|---|
| `identity` | A row has an identity, and its key is a cell | Pointers are resolved in up to 12 passes, and statements must be told when they part |
| `keys` | Facts find their row by key and root | Each root travels, and a directory is a fixpoint within a round |
| `operations` | Going out, a match supports a row. Going back, it only updates | Memory of what was sent |

The prototype ran `operations`, as two pure step functions, and we kept that. It passed 427 of the project's 451 scenarios and 93 of the models' 104. [The manual](../docs/meaning.md) has the rules, and `docs/semantics.md` at 5f680421 has each in the code's terms.

## Children must say the same of their parent

The prototype's figures, in bytes written for each edit of a course with 300 or 1,000 exams:

| what differed between exams | with it | without |
|---|---|---|
| A gathered value named the exam that carried it | 65,186 | 3,313 |
| Blanks were gathered | 110,470 | 2,865 |
| A course remembered the home of its exam's student | 29,996 | 2,465 |
| A new support displaced the one that spoke | 43,691 | 3,681 |

The switches that brought these faults back are gone. `crosswalk-lab flat` still measures the cases.

## The prototype's failures, by family

| family | rule | what we did not take |
|---|---|---|
| Deleting a copy changed a value at the origin (7 of 200 seeds on the ring) | A deleted copy leaves the values of its last moment in rows that were entered elsewhere | Letting others' values follow their sources. That is closer to "the loser shows", but the judge of properties cannot see through a hidden row. It objected in 12 of 800 seeds on four networks, against 7 |
| A ghost's correction was invisible under a held end | It counts wherever its row shows | Telling by the sender's feed whether the row is only kept by a hold. No source may reach the meaning |
| A grade vanished while a relay's scale lacked its letter | A reference without a parent is read as the last that had one | Falling back on a losing value. An update leaves no loser |
| A 41st exam did not bring back its deleted course | A row that has been deleted hears of all later members | Letting children bring back their parent, which misses rows without a foreign key. Hearing of every member always, which is two more row writes for each exam |
| A resit stayed hidden behind a relay | A row that is no parent passes on the date of its last member | The same for parents, which would wake all children |
| An upsert's repeated reference counted as a move | An upsert enters only what differs | |
| A lost fill was not listed | The row that has left says so to its binding | An index of all fills, which status would have to read |
| At most 64 peers could be distrusted | A taint is a set of origins | |

**A wrong guess.** We made a NULL leave the corrections that it hides at home, as a delete does. Three scenarios say that clearing a cell withdraws one's own correction, and they are right: that is how a resit is taken back.

**A fault that we brought in.** Moving rows made more tables run their local rules. That woke a rule which gave a parent to a placeholder that had already lost to a real letter: 299 extra scale rows among 200,000 on 24 processes. `count` did not show it. We first suspected replay, since it seemed to depend on timing. A log of one exam's steps showed in a minute that it did not.

**Two more, which the judges found.** Keeping a value "if it was still sent in a later transaction" made a speaker's word depend on whether anything woke it, and 2.3% of the simulator's seeds differed from the sequential run. Sending on a copy of a copy let an undone correction go round a ring for good.

## What is open

- `properties --seeds 182 --seed 90000 lab/networks` fails 7 of 2,002 seeds, five of them on surrogates. Of the four shrunk cases that we read, three delete a copy and then use its key again. In one, a corrected title leaves its origin when the exam that carried it is taken by another course. The prototype failed 19 of 2,200 other seeds.
- A placeholder parent that has been copied to a laptop is kept by that laptop's own while it is away.
- Home's correction of a host's own exam leaves with home's own guard. The same rule takes back a mark whose approval is withdrawn, and no mapping tells the two apart.
- A parent that has lost its support is still joined. So a row that takes a value from it stays beyond a relay that holds its delete. Ending that for mappings without a cycle lost the grades of three scenarios.
