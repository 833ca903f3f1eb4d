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
| an update of a row that it was sent | the laptop, by that row. The campus accepts any state since the laptop was made, and after new ranks also a value that has lost by them |
| a key or a `UNIQUE` value that another row has | that row as it is, since the laptop did not have it |
| any edit of a row that it has entered | each state since it was last connected |

The last is a compromise. Such a row stays on the laptop when it leaves the filter, and telling the laptop why would send what no mapping selects. So its holder gets a 200, and then a refusal.
The same bound was not taken for other rows: a connected laptop may not have been shown a change that waits for an absent peer, and its honest edit would be refused.

## What it costs

A campus logs about 60 bytes for each row of a laptop's edit whose verdict depends on a row, and its neighbours keep that like any entry. That is an estimate from the encoding. It stores one record for each absence of a laptop.
An entry counts as `on_one_disk` until it is deposited. If the disk is lost before that, the edit is judged afresh. A folder of format 11 logs its standing acceptances when it is first opened.

## What failed

- Taking a row for the laptop's own by its birth missed one that it had adopted, which keeps the campus's birth. The random judge found that in its first 60 seeds.
- With only the verdicts kept, new ranks still took a regrade back, since the laptop withdrew it with its copy.
- Judging undos at the campus refused the undo of a refused edit too. A change now passes if it leaves the laptop's word at the campus as it is.

## What is left

A person's ordinary edits are still checked edit by edit. One check after all of them would come too late, since a 409 before it would tell of hidden rows.

A laptop may undo a correction that it had made after its row had left, since that is listed there as an orphan. It gives the campus its own value back, and the judge counts it as a change (seed 2957).

At last `crosswalk-lab rights --seed 5000 --seeds 500` failed one seed, 5489, which is [open](bugs/what-is-still-open-in-rights.md). The run before it, of 1,000 seeds from 2000, had failed seven.
The judge was narrowed on the way. It does not look at the columns of a row whose key a transaction frees, or while its laptop has a refusal. With a way back, the office changes no key.
