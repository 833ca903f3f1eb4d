# An equality that supports itself

**The problem.** A key shows that placeholder x is 1. The rows that this merges then show the same. When the first reason is deleted, the second stays, and so does a row too many (`chase` seeds 5100 and 6088, with `--invent --keys --uniques`).

| option | result |
|---|---|
| Give a binding a depth, and count it in each match | Not built. Every reader of a placeholder would carry it, and a loss would count up to 940 |
| List in each claim the bindings that it rests on | Not built. The prototype had tried premises for deductions, and a delete of one of 8 edges had not ended after 20 s |
| **Doubt a binding for 12 rounds when it loses a reason** | Chosen. Both seeds are equal to the textbook chase, and so are 1,000 fresh ones, 250 for each of four sets of options |

Noticing the loss took three tries. Comparing with the end of the last transaction missed a reason that came and went within one. Counting supports missed it too, since the merge adds supports in the round in which the true one goes. Now the age of the oldest reason is watched as well.

**Limits.** A binding is doubted once in a transaction, and 12 rounds are three hops. So an equality that supports itself round a longer cycle of peers can still outlast its source. Heads are still not tested for being satisfied already. Seed 5236, which had not ended for that reason, now ends equal, but we did not find out why.

## Comparing rounds

About one seed in 1,000 still failed (90210, 710162, 720452). A row that was about to go made a *new* equality, which then supported that row at a lesser depth. The end of the last transaction knew no such binding, and its oldest reason kept its age.
Longer doubts (48 rounds) and slower pacing cured none of the first two, and three more rounds of lag cured one. Now a binding is compared with the round before, by the number, depth and age of each reason, which also replaces the watch on the oldest. Without the age, `an-equality-does-not-support-itself` failed.

Seed 71732 has another cause, and is open: a binding ends the match that is its reason, and the two take turns.
