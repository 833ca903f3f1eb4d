# What a delete, a NULL or an undo reaches

**The problem.** A dozen known losses had a delete, a NULL, an undo or a hidden row in them. We traced each by printing what every speaker had stored at the end, and ran `properties`, `chase` and the ledger of `one-database` for more of the same kind.

| invariant | where it broke | cure | test |
|---|---|---|---|
| A delete ends what its author saw, and no more | The delete of a row that only its author had entered went on as an erasure, and took an older entry of a peer that the author never hears of | It stays here. Its copies end with it anyway | `the-delete-of-an-own-entry-spares-an-unseen-one` |
| | What the author saw was read from the supports. A relay gives one support for all who have entered a row | The inserted values count too | `a-delete-beyond-a-relay-ends-both-entries` |
| | Only one support of a part passed the delete on. A peer with ids keeps its own entry under another key | One of each origin does | `a-delete-ends-the-entry-of-a-campus-with-ids` |
| An accepted NULL ends what its author saw, wherever that is | It followed only the matches of its moment | Its cell carries what the author saw, and the receiver makes the same erasure when the row returns (`MissedNulls`) | `4-a-null-between-visits-*` |
| A row that returns is as it was | It lost a filled id, the later values of its hidden namesake, or the refusal of its request for a hidden parent. Each rule had read the present life's start, or forgotten the row | They read its first arrival, or keep the record | `4-a-filled-id-returns-*`, `4-an-undone-id-keeps-*`, `4-an-undone-delete-of-an-exam-*` |
| An undo has something to go back to | The echo of a second move kept itself round a ring | The undo enters the former reference | `a-second-move-is-undone-on-a-ring` |
| | Two rows that parted both took the merged row's id | Each gets the one that it had | `4-an-undo-parts-merged-*` |
| An undo ends its value's copies | An absent laptop's copy kept it if the correction had come as a return | They end too. At first that also ended the return that replaced it when its row moved, which lost a regrade in 9 of 1,000 histories | `a-remark-is-undone-while-*`, `a-regrade-stays-when-its-author*` |
| A correction stays at home when the visit ends | See below | `KeptGuards` | `4-a-regrade-stays-when-an-earlier-end-*` |

## A false alarm that was none

`stopped` named mappings that only copy, in 15 of 23 ordinary runs. We first took it for a fault of the report. The chase had really been stopped: where three campuses had each entered a course, a part with two supports was read with the merged row's oldest name. That went back to its source as news, changed which support came first there, and was taken back, eight times over.
Reading each part's name alone cured that story and only moved the loop: 3 of 30 terms still stopped. Now a return never carries an inserted name that its row came with (`News.repeatsName`). Some terms still stop (`term --rate 10 --seed 2036`), for a cause that is not traced.

The same loop was what had kept a chain of four campuses busy for minutes after 200 plain edits. With the first cure, real peers were at rest 1 s after the last edit.

A host that merged two of one campus's courses flipped likewise, since the surviving row spoke for both and knew only its own home.

## A visit that had ended unheard

A laptop ends a visit offline. Home then enters an exam, and the host regrades it. In the order of stamps the exam never reached the host, so the regrade had no row, was listed as an orphan, and left home.

| option | why not, or what came of it |
|---|---|
| Home logs a correction that a late wave takes back, as it does for a dropped mapping | Not built. It would depend on whether the regrade or the laptop got home first, an undo could not reach it, and a guess that a late rename corrects would be kept too |
| The host logs the row that it has corrected | Not built. The row's parents, and its copy at each relay, have never existed either |
| Each edit carries its way home | Not built. It doubles the log, and a relay's filters would be passed by |
| **The peer that read the enrolment logs that it lasted until it heard** | Chosen. Every copy then ends in the ordinary way and leaves a ghost. Promise 2 reads a late transaction as the later one too |

The kept support must linger, or the delete's next route buries it too. It logs only if a row that was entered after the end has read the guard, on a cycle. **Limits:** a visit that ends by an update of a tested column is not covered (`4-a-regrade-stays-when-an-earlier-change-of-campus-*`). A kept patch with the former value, dated to win until then, might do it. And the end is dated by the peer that heard of it, so a peer that holds the laptop's transaction for another part shows the visit's end all the same.

## Hidden rows

What mappings say of a deleted copy counts in the next row under its key. We considered removing that rule, since it had caused three bugs. It stays: rows with one key are one row, so only what came *before* the new row must not count.

## Not cured

- **An undo behind a held grade.** The undo changes nothing in that cell at home, so the campus that holds the later grade hears nothing of it. Sending every runner-up would double each regrade. A refusal at home would hit the undo of any sheet of which one grade has since been corrected. Holding the undo at the receiver cannot tell it from the undo of the other row alone. The least cure that we see is an event for each cell in which a loser goes, passed on by relays.
- **A NULL and a delete of one row in one transaction** are only a delete, so the correction stays at home. Apart, the NULL takes it back.
- **Deleting an own row with an id** only withdraws the id if another campus has entered her too, even where that accepts the delete.
