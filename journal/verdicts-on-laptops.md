# Verdicts on a limited laptop's edits are logged

## The problem

[A verdict](rights-of-laptops.md) was a function of the campus's rows before the edit's stamp. But that past is read by today's definition, and late edits rewrite it. What the laptop had been sent is not in it.
So a new default, new ranks or a late edit could refuse accepted exams, at once or after the next lost disk. And "has ever met the right" let a laptop overwrite any exam that had begun as a draft.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Read the past by the edition of its time | Needs a plan for each edition, and does nothing about late edits |
| Log one mark at each edition: all before it is accepted | Cheap, but a late edit still takes back an accepted sheet |
| Judge once on arrival, and log that | An insert under the key of another faculty's student would win or be refused by the order of arrival |
| **Log each acceptance with the births of the rows that it has met** | Chosen |

An accepted change is judged again only if a row turns up that it had not met: one with its key or its `UNIQUE` value, or its parent. After a further edition it is not even then. A refusal is never final, so a further right still lifts it.

## What a laptop may have been sent

| edit | judged by |
|---|---|
| an edit of a row that it has | the laptop, by all that it has been sent, shown or not. The campus accepts each state since the two were last level, and after new ranks also a value that has lost by them |
| a key or a `UNIQUE` value that another has | that row as it is, since the laptop did not have it |

A row that the laptop has entered stays on it when it leaves the filter, and the value that says so is not selected. So the row's speaker sends a tag of its key and of the condition that it fails, as it does for an open guard.
That is queued, taken back and repeated like any claim, and needs no new frame. The same serves where the laptop shows a default, or ranks otherwise. At first the laptop was told nothing, and its holder got a 200 and then a refusal.

The two are level when each has taken all that the other had queued. Clocks cannot say that, since frames carry none. But what comes from the laptop afterwards was made afterwards.
A late change at the campus sets the mark back to its stamp. A new edition or a lost disk at either end sets it back to the start, so doubt never refuses an edit.

## What it costs

A campus logs about 60 bytes for each row of a laptop's edit whose verdict depends on a row, and its neighbours keep that like any entry. That is an estimate from the encoding. It also stores one record for each laptop.
An entry counts as `on_one_disk` until it is deposited. If the disk is lost before that, the edit is judged afresh. A folder of format 11 logs its standing acceptances when it is first opened.

## What failed

- Taking a row for the laptop's own by its birth missed one that it had adopted, which keeps the campus's birth. The random judge found that in its first 60 seeds.
- Telling a laptop of a deleted row too locked it out of the next row under that key, as a tester found.
- With only the verdicts kept, new ranks still took a regrade back, since the laptop withdrew it with its copy.
- Judging undos at the campus refused the undo of a refused edit too. A change now passes if it leaves the laptop's word at the campus as it is.

## What is left

A laptop may undo a correction that it had made after its row had left, since that is listed there as an orphan. It gives the campus its own value back, and the judge counts it as a change (seed 2957).

The judge was narrowed on the way. It does not look at the columns of a row whose key a transaction frees, or while its laptop has a refusal. With a way back, the office changes no key.
