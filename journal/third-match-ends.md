# Which match has ended

## The problem

A course that exams bring along is one claim with a count. One exam shows, a second is held, and the second is deleted: +1, a hidden +1, and -1. Readers got 0,
so the course vanished under its exam, or the delete was held as `foreign_key`. Had the first been deleted, 0 would have been right. No rule on sums can tell the two apart.
Four of the shrunk cases that were open pass since this change, and so do three of 13 wrong seeds in 4,000 fresh ones.

## Options

| option | why, or why not |
|---|---|
| Each match carries a hash of its speaker | A sheet's matches would no longer travel as one sum, and every insert would pay. Not built |
| The receiver guesses from the exam's own events | A gathered row need not have a row beside it. Not built |
| **An end names the transaction that its match came with** | Starts cost what they did. That is also just what readers ask: is the start held? |

The sender keeps one stamp for each counted claim in a saying, which is a byte while that is the saying's own. The receiver lists the ends beside the tally, and reads that list only if the sum says "no match".

`count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5`, for each derived row while running:

| | puts | bytes written | bytes sent | scans | stored bytes a row |
|---|---|---|---|---|---|
| before | 8.27 | 1,059 | 272 | 1.06 | 355.07 |
| first version | 8.28 | 1,064 | 273 | 1.38 | 355.34 |

The scans came from every new parent, whose only match is pending. A tally of one transaction is therefore not looked into.
The price that stays is in a course whose title changes: its ends are one change for each sheet, where they were one in all. `flat -n 20000 fanout` sends 112 bytes for each exam, and sent 60.

## What it changed in the judge

The sequential run let a match that starts take the place of one that ends in the same round, and let the end of a match that was said again take away the first. Both only copied what a sum does.
Promise 4 says that a derivation lasts "at a peer that holds the transaction which retracts it", so both went.

## What else hangs on the first match

I then tried by hand what is dated by a course's first exam, with that exam held. The oracle cannot see these, since it shares the meaning.

| made in the first exam's transaction | was | is |
|---|---|---|
| The binding of its placeholder to the course's real id | held with it, so **every later exam was held as `unique`**. 0487a0a was right | never held (`LOOKED_UP`) |
| The id of a corrected code | the same | the same |
| What a mapping within the peer makes of the course | missing until the hold lifts, as in 0487a0a | the same |
| The course's plain copy at a next peer that holds that exam too | missing, so later exams wait there as `foreign_key`. 0487a0a was right if the course had no id, and wrong if it had | the same |

The flag took two more tries. A stopped chase knows what it withholds by a hash, which the flag changed from one transaction to the next. Leaving the flag out of every hash then made two bindings sort by their arrival.
