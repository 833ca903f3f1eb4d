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

## The rare wrong tables, one by one

Each of these was traced by printing every event of a shrunk history. Most were a rule that read a ghost where it needed the row, or the other way round.

| what went wrong | cause | cure | test |
|---|---|---|---|
| An honest laptop's regrade was `forbidden` | An exam that has followed its student is edited where it is stored. The campus looked for it under that key, found none, and judged the edit as an insert. We had suspected the ghosts' `hasSent` | Each moment of the past is read under the key that the row then showed with | `rights --seed 900032` |
| A delete missed an exam that was given to another course | The move counted as a new entry. That was meant to save the exam from the cascade of a student whom it had left | The move is no entry, and `MovedDeletes` tests for just that cascade. Old logs keep their meaning, since the event says when the row was entered | `4-an-offline-delete-follows-an-exam-to-another-course` |
| A cleared correction came back beyond a relay | The relay's old key kept sending it, since a later value stood for it in that ghost for good | The heir is asked too | `an-accepted-null-follows-a-new-code-beyond-a-relay` |
| A course got a deleted namesake's title | The namesake's first key was an unedited ghost, which any row could inherit, and with it all its later keys | A row that has moved on lends nothing, edited or not | `a-course-takes-a-deleted-ones-corrected-code-on-a-ring` |
| The undo of a move did nothing | Its edit gave the old reference with the births of the *new* parent. That was harmless until that parent had ever been renamed | It names the parent of before | `a-move-to-a-renumbered-student-is-undone` |
| A returning copy with a filled id was held | It counted as there since its first key, across its absence | Only an unbroken stay counts | `3-a-returning-copy-with-a-filled-id-joins-an-own-student` |
| A new id for another peer's renamed parent was refused or held | Children followed the ghost back to its old id | They stay with a row that has taken its place and name | `a-laptop-gives-a-renamed-course-a-new-id-with-an-exam` |
| An exam vanished beside a swap | The delete of an own course ends its updates, so its rename looked undone. A hidden exam sent that home as a move to the key that it had already | Names are read as they were before the delete | `an-exam-outlasts-the-delete-of-its-renamed-course-beside-a-swap` |
| An undone grade stayed at home while a peer was away | The undo ended the copies that were there. A third peer then *began* to return the absent one's | The row remembers the undo until its transaction ends | `an-undone-grade-is-not-returned-by-way-of-an-absent-peer` |
| A hidden exam came back after two rival numbers | Its delete was typed again under a key at which the row had only just come, and so left no ghost to follow | It is taken along like an earlier one | `a-hidden-exam-stays-hidden-through-two-rival-numbers` |
| A regrade counted, and was listed as an orphan | To a laptop that does not get the new key, a move is a delete | The old key answers the regrade with an empty patch (`GOES_ON`). A flag on the end would have had to be stored in every ghost | `4-an-offline-regrade-that-counts-under-a-new-key-is-no-orphan` |

## An undo behind a held grade

The undo changes nothing in that cell at home, so the campus that holds the later grade heard nothing of it, and showed the undo's other rows alone.

| option | why not, or what came of it |
|---|---|
| Send every runner-up | It doubles each regrade |
| Refuse at home | Home cannot know of holds, so it would refuse the undo of any sheet of which one grade has been corrected since |
| Hold at the receiver, by what the undone transaction had written | It cannot tell the undo of one row from that of all, and the result would depend on the order of arrival |
| A new kind of event, which relays pass on | On paper. Waiting, the laptops' rights and the format would each need a rule for it |
| Mark the winner for good | On paper. Every field of a cell means something to some rule |
| **Mark the winner for one hop** (`UndoneLosers`) | Chosen. It is sent as if it needed the undo, and then as before. Relays pass both on like any change, the existing rule holds the undo, and nothing stays |

It costs two events for each such cell and hop. A value that a child takes from its parent's row is not covered, nor is a return.

## A scan that ran past its prefix

While `one-database --judge LEDGER --seed 20228` was shrunk, `status` met a key that begins with `w` in a scan of the prefix `v`. The source cannot do that: the end of the scan is the prefix with its last byte raised by one.
It happened in 3 of 4 runs under JDK 25.0.3 with the parallel collector, and not in one run each without the optimising compiler or without its escape analysis. With an assignment in place of the increment in `Batch.after`, it happened in none of 3.
So we take it for a fault of that compiler. A program of ten lines with the same shape did not show it, and no test does.

## Not cured

Four entries of this list have since been [closed](holds-that-were-missing.md).

- **A NULL and a delete of one row in one transaction** are only a delete, so the correction stays at home. Apart, the NULL takes it back.
- **Deleting an own row with an id** only withdraws the id if another campus has entered her too, even where that accepts the delete.
- **An exam that has followed its course into an own one** falls back to its stored code when the renamed entry is deleted, and the delete is held (`one-database --judge TWINS --seed 5074`).
- **An undone regrade shows again while its author is offline,** if its echo had come with a new key of the exam and the author then renumbers the student (`one-database --judge LEDGER --seed 20011`).
