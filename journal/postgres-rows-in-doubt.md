# Rows in doubt

A comparison stopped `attach` as soon as a row had kept its name and had any other value. A table that was swapped for a rebuilt one, a partition that was loaded apart and a slot that was made again
each ended both directions over one regrade. One tester's script reported that as an arrival which overwrites a commit. The commit was safe, but `attach` had ended and never sent it.

## What is settled without asking

| rule | why |
|---|---|
| Only a text or a date can speak against a name | A table of ids and grades has nothing else that could tell two rows apart, so the question had no answer but yes |
| A row that has kept its name and its id from a sequence is the same, if the log is whole and has no `TRUNCATE` | That is a copy of the table. After a lost log the same evidence is too weak: the tests have a reload that gives a newcomer both |

The price is that a newcomer who has all the texts and dates of the row whose number he gets counts as that row, also if his credits differ.

A tester broke both rules within ten minutes. A table that was loaded with a sequence of its own gave a newcomer the same id, so the sequence must be the old one, and not restarted.
Two students differed only in their national ids. So wide integers and `UNIQUE` values tell too, any value does if the number is the only text, and a value that one row alone had must not turn up under another name.

That price was still too high: two students can share a name or a faculty and differ only in a year of birth, and 518cc288 had stopped for that. So any value now tells in a table that may be of people: one whose name has a text, to which another refers, or that has texts and no reference.
The first rule is left for the numbered exams for which it was made. Counting a text as evidence only if no other row has it was considered, and dropped: in a small table every text is such a one. A reload that changes students' credits waits again, for `--pair-by-names`.

## Holding only the rest

Only the option in bold was built.

| option | outcome |
|---|---|
| Hold the guessed changes like a refused commit | A later commit joins a hold by its keys, so it builds on the guess. Taking the change back then gives a delete and an insert, and not nothing |
| Send the guess, and list it | The host's notes would be on the wrong student until somebody looks |
| **Leave the bases of those rows as they were** | No guess is stored. A commit in the log that touches such a row or its children is listed and skipped, an arrival is held, and the next comparison sees all of it afresh |

At first all other differences of the comparison were sent. The tester moved a fee from the doubtful row to another in the reload, and the other campus showed it twice. `xmin` was considered for telling the commits apart,
but it names only a row's last writer, and none of a delete. So by default all that the comparison has found waits, while unchanged rows flow both ways. `--in-parts`, which already means that rows need not show together, holds only the doubtful ones.

A later commit stays whole too, so one that changes all students waits for the one in doubt, and is then found by a comparison. That is run again only at a start of `attach`, or when another is due, since it reads all rows.

`AttachedWithoutTheLogTest` has the cases. Its older tests expected the end of `attach`, and now expect the listed doubt, with the same rows at the other campus.
