# The status after a lost disk

**Problem.** A peer beside RosarioSIS's tables, with some 10,000 rows, lost its disk under load. It was ready after 50 s, but answered no query for over two minutes more, and PostgreSQL got nothing for five.
Six of six samples of its engine's thread were in `status`, which `attach` and `wait` keep asking for.

**Cause.** The status counts orphans by reading every item of the `strays` indexes. An index kept each item that it had ever listed. In a recovery the own log is back before the neighbours' rows,
so every fill and every correction is a stray for a moment. Each later status then read them all.

**Wrong guesses.** The first sample was in a receipt, which was not at fault. Then we looked for a speaker that had not been woken to take back its report of a lost fill. The stale entries were enough.

| option | |
|---|---|
| Test each listed item more cheaply | It still loads them all. Not built |
| Remember the answer until something changes | Under load something always has. Not built |
| **Take an item off these indexes when it is no longer a stray** | No rule reads them, and they are only asked about the present. An item that never was a stray costs no write |

A recovering peer also counts no orphans, since its edits only wait for their rows.

| two peers, 4,000 filled ids, one run each on a busy machine | before | after |
|---|---|---|
| `status` before the disk is lost | 3 to 10 ms | 4 to 9 ms |
| `status` afterwards | 302 to 399 ms | 4 to 9 ms |
| `wait` for the recovery | 29.6 s | 12.8 s |

**What is left.** A folder that has recovered under format 10 keeps its stale entries. And the status still reads each true stray, such as a correction of a row that has left.
