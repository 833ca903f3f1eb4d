# Generated ids, and transactions that state what they read

## Ids

**Problem.** A filtered laptop took `max(id) + 1`, which was the id of an exam that it could not see. The two rows merged, a grade
was overwritten, and `arrived` succeeded. Ids have to be made with no link, and also by a peer that is an old copy of itself and
does not know it.

The figures are calculated, and only the last two schemes were built. *Restore* is the chance of any collision with 10,000 ids lost
with the disk and 10,000 made afterwards.

| scheme | digits | between peers | restore |
|---|---|---|---|
| a stored counter after a prefix | few | never | certain |
| the time in hundredths of a second after a prefix | 15 | never | certain if an import has run ahead of the clock, which 10,000 rows do by 100 s |
| the time in a finer unit after a prefix | 19 | never | only with a wrong clock |
| a random number for each row | 15 | 5% in a table of 10 million rows | 1 in 9 million |
| a prefix, and a random first block at each start | 15 | never, but for names with one prefix | 1 in 5 million |
| **the same, with the prefix from the authority, used blocks read back from the log, and half of the range kept for restored peers** | 15 | never | never |

Nineteen digits are the safest inside Crosswalk and the worst outside: JavaScript rounds an integer above 2^53 and a spreadsheet keeps 15
digits, so a client would edit the wrong row every day. The chosen scheme gives up order across restarts instead. Keeping order by leaping a random
distance forwards was considered: leaps that last for 2,000 starts are up to 10^8 long, which is 1,000 times the risk.

The prefix first had four digits from a hash of the name. Among 100 peers some pair shares one 42% of the time, so refusing such a network, or asking for a
number in `peer.toml`, would have been a chore. Such peers took the blocks in turns, but a newcomer could not know which blocks the other had used alone. Every peer
gets its credentials from one authority anyway, so that now gives the prefix. Turns remain for credentials that are older.

Chance was not needed after a lost disk: every id that another peer has seen is in the log that comes back. Nor was it needed after a restore, which the peer knows of.
What remains is two copies of one store that know nothing of each other, as when one backup is restored twice and is edited offline both times. Only the clock tells them
apart, and a range of 100 billion has about 30 ids for each second of a century, so an import would wait for minutes. A count beside the credentials was not built: it
goes back with them, and would make each block depend on a second disk.

The shell needs a parent's id before the commit, since later statements read it. A stand-in that the commit replaces would have shown as a
placeholder and could not be computed with, so ids can be reserved with a call of their own.

## Lost updates

**Problem.** Two shells each ran `SET d = d + 1` 50 times and left 56.

Running the statement inside the engine would have put SQL on its one thread. A version for each table would have refused nearly every
commit on a table that neighbours keep changing. So a transaction names the cells that it read, and the shell names those that the statement
mentions in the rows that it edits. They are checked against the tables before the transaction, so that their place among the edits and
cascades within it do not matter.

Sixteen shell processes that each added 1 to one row 50 times left 800, in 13 s on a busy 32-core machine. An `UPDATE` of 100,000 rows with as
many expectations took 20 s there.

## Collisions

A row that loses changes nothing that shows, so the steps cannot tell of it, and a search takes 11 s on a million rows. Admission keeps a list instead.
Counting every value that lost would have counted every correction by another peer for good, since the corrected value stays behind as a loser. A collision is
therefore a loss between two origins that both inserted the row, while the winner is still the inserted value. An update or an undo ends it.

That missed a key that one peer inserted before and after a restore: the status was clean and a grade was gone. Two live inserts that were both entered here now count too.
Elsewhere they cannot be told from two rows of one origin that a mapping merges.
