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

- **"Has ever met the right", not "meets it at the stamp".** A teacher is offline from Monday, a student changes faculty on Tuesday, and the sheet is entered on Wednesday. By the stamp alone the whole sheet would be refused.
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
