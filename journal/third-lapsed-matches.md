# A correction whose match has ended

**The problem.** A correction reaches its origin as a return, which is a claim of the match that carries it. Ghosts kept that claim when the *row* left. Nothing kept it when the row stayed and the *match* ended.
Three scenarios lost a value so: home ends the visit of an exam that the host had entered, twice, and the last exam of a corrected course moves away.

| option | result |
|---|---|
| Repeat the last claim for ever | Not built. An undo could not take it back, and finding the corrected cell without a match needs the join again |
| Remember the moments at which matches ended, and try each, the present one first | Passed the scenarios. One random network of 2,500 then differed from the sequential run: a needless step replaced an old moment by the present one |
| **Remember for each corrected cell at home when its last match ended, and run the ghosts' code for that moment** | Kept. It costs one byte for each speaker, and `count` on 300 peers has the same puts for rows, indexes, sayings and readers |

## What still takes a correction back

The first version kept every correction, and failed three scenarios about approvals. A visit and an approval can have the same mappings, so no rule tells all of them apart. The contract says that a correction stays. We take it back only in the two shapes that those scenarios have.

- **A guard that another mapping to the same table lacks.** The row gets there anyway, so the guard is about some of its values.
- **A filter on a value that did not come from the target.** We first asked that only of the new value. A scenario in which home sends the host's exam to a third campus then lost its grade, since `campus` is a filter too. There the old value had come from the host.

A single mapping with an approval as its guard now keeps the mark when the approval is deleted. Clearing the cell or undoing the edit takes it back.

## Other families

| fault | rule | what we did not take |
|---|---|---|
| A second visit lost the edits of a row's old key | A moved row remembers each time that it came | |
| So did a rename between two visits | Where each peer has one head for a table, rows of one birth and route are one row | The same for all tables. June's note would enter August's sitting |
| A note entered both sittings of a renumbered card | A ghost goes to the heir whose key is most like its own | |
| A joined row stayed beyond a relay that held its parent's delete | A parent lingers only on a cycle, or for its UNIQUE values | Only on a cycle, which had lost grades before |
| A mirror's echo kept two courses merged | A peer that both rows came from is not told that they are one | Not telling a peer what it has told us. Two that find it at once would take turns for ever |
| An absent laptop kept a placeholder parent | Its own support takes the route of the copy that came with the child | Leaving that support out. A second child would then depend on a held first |
| An own edit was acknowledged and did not show | It overrides every row that its transaction merges it with | |
| An own delete did not show while an earlier transaction, which unbinds the row, was hidden | It deletes that part too | Making readers test each binding. Their steps would not list the rows that change |

## Renames

Scenarios from the contract found a further family, so we played 500 random histories of renames, visits, corrections and undos against a model that keeps the last write of each student. Its script is not kept; its shrunk cases are scenarios.

| fault | rule |
|---|---|
| A correction could not be undone after home had renamed the row | A moved own row takes no correction along as its own value |
| The undo of a rename left the new key's edits behind | An own row that comes back may have moved, and an undone move leaves a ghost |
| A ghost withdrew its corrections when its row took the old key again | A row also remembers when it left |

## A word must not depend on needless steps

Each difference from the sequential run that we traced was a speaker that said something else when stepped again with nothing changed: a doubt that began too early, the recalled moments above, a speaker whose memory went round in a circle, and a real id that was told for the wrong placeholder.
Reading rows did not find them. Logging each step of the engines, and printing the first change of the sequential run that no engine had made, found each within a minute.

## Recursions that did not rest

| cause | rule |
|---|---|
| A blank that the cycle had invented replaced the NULL that its own deduction had read | Each support is read as it spells that cell |
| A NULL that came back was as deep as its lap | A support that leaves a cell out gives that NULL |
| A deduction or a return ended its own match | It counts towards the eight times that a word may be taken back |
| A row rested on its own correction | It has a second deduction without values |
| A key that was copied into a second column made a plain exchange a recursion | Such twins do not mix columns |

The last two were found by scenarios that we wrote from the contract, and not by 6,000 random networks: the sequential run has the same meaning, and so the same faults.

## What is open

- `properties` fails 14 of 2,002 seeds from 120000, against 13 before these changes. Most delete a copy and use its key again, after which a value that mappings do give shows at a moment that the judge does not expect.
- `chase` with keys and several target peers expects an equality at one peer to change the rows of the peer before it. Equalities only flow along mappings.
- `chase --invent --keys --uniques` has a row too many for seed 40987, and reports a needless stop for 40928. Both passed before these changes.
- The cases in `lab/cases` that are marked as known gaps.
