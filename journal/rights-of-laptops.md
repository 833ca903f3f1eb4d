# A laptop's rights, enforced by its campus

## The problem

A laptop that was limited to one course could rewrite any student: it only had to insert a row under her key, which merged with hers and won as the later one. Mappings run at their source, so a limit in them
binds nobody who can edit the laptop's files. The campus had to refuse such a transaction whole, pass nothing of it on, and reach the same verdict in every order of arrival and after a lost disk.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Judge each change by itself as its frame is read | No state, but it knows only keys and columns. `faculty = 'Law'` and the insert under another's key need the campus's row |
| Stop the link at the first forbidden change | An honest holder who picks a student number that is taken would be cut off for good |
| Judge once on arrival, and log the verdict | It survives a lost disk, but depends on whether another campus's earlier row had arrived |
| Drop forbidden cells in the meaning, as `distrust` does | The same in any order, but row by row, so the rest of the sheet would travel on |
| A hold of the kind `forbidden` | A relay passes on what it holds |
| Sign each row that is sent, and ask for the signature back | It would prove what was given. But it changes every claim, and says nothing of inserts |
| **Keep the laptop's changes aside, and judge them on the rows before their stamp** | Chosen |

The verdict is defined by induction over stamps, as the meaning is, and is kept true as a speaker is: it notes what it has read, and is reached again when earlier input changes that. A verdict that turns applies or
retracts the transaction's changes within the wave that turned it. So the meaning, admission and recovery have no new rule, and nothing is logged. `Replay.apply` has two more calls.

It costs a second copy of a limited laptop's changes, and an index entry for each row that a verdict has read. A campus without such a laptop pays nothing.

## Decisions within it

- **"Has ever met the right", not "meets it at the stamp".** A teacher is offline from Monday, a student changes faculty on Tuesday, and the sheet is entered on Wednesday. By the stamp alone the whole sheet would be refused. That was too wide: an edit is now [judged by what the laptop had been sent](verdicts-on-laptops.md).
- **Rights only grow.** Judging by the edition in force at a stamp would trust the holder's clock, and would depend on when the campus took that edition up. So the present rights count for all transactions, as trust does.
  A further right then lifts a refusal by itself, and `apply` refuses fewer, which would take back accepted grades.
- **`may` is in the laptop's `peer.toml`.** In the campus's, removing the laptop's folder would leave a name that no longer parses.
- **The laptop runs the same check on its own edits**, so an honest holder gets a 403 and hardly ever a refusal.

## What failed

At first all that the laptop said at a transaction's taus counted towards its verdict. But an accepted exam brings its student to the laptop, which answers within the same transaction, perhaps by repeating a refused value.
That refused the exam, the student left, the answer was taken back, and the exam was accepted again. 9 of 100 random seeds never ended, and none without limits. Now only the first hop counts, and later answers are judged one by one.

Seeds 0 to 299 of both random tests in `LimitedLaptopTest` then passed: the same tables and refusals after each disk is lost, and for an honest laptop the same tables as without limits.

With renumbered students among the random edits, 12 of 400 seeds refused an honest laptop. A renumbering inserts a row with the old one's `UNIQUE` card, and that rival was judged only by its last version.
The index also found a stranger who had since got the card's former key. Seeds 32 and 66 are still refused, and rightly: a student of another faculty has that card at the campus.

A transaction of many messages may be passed on in part before its forbidden row arrives. It is taken back within its wave, so it never shows.

## A way out of a refusal

A refused transaction that deleted a row cannot be undone, and typing the row back was refused too. There were two causes. Deleting the refused row was judged against the stranger who has its key at the campus,
although it names a birth that the campus never had, and so touches nothing. And a row that gets another key keeps the authors of its cells, so it counted as building on the refused transaction.
But it is entered whole, and is judged whole. Letting `undo` through for refused deletes was not built: a further right would turn the verdict, and the undone delete would then take the campus's row.

## Parents that are taken along

With altered files, a holder who had one course could enter an exam for each student number, and was sent them all. A reference now needs a parent that the campus has had reason to send.

| option | verdict |
|---|---|
| Ask the rights whether a child of that parent is the laptop's | A laptop with `--where` and `--may` gets more than its rights name, so honest edits would be refused |
| Index what has been said to the laptop | A put for each row that is sent |
| **Look for rows that have ever met a mapping to the laptop** (`TakenAlong`) | Chosen. An accepted edit notes only the rows of its match, and the last match is tried first |

## A dropped column

Today's rights counted for all transactions, and they do not name a dropped column. So dropping one refused each accepted transaction that had written it, with its grades, for as long as the laptop was away.
The rights of all editions count now. `apply` also took the end of a right to only that column for a narrowing.

## What no campus can tell

A teacher is offline from Monday, a student leaves the faculty on Tuesday, and her grade is entered on Wednesday. A holder who hears of it on Tuesday, puts Monday's folder back and enters that grade sends the same.
Likewise a clock that is set back looks like an insert that was made first. Refusing either would lose acknowledged edits of honest laptops, so both stay, and the manual says so.
