# Equal values in a UNIQUE column froze the receiver

**Found by** a tester who had not written the code.

**How it showed.** 600 students had the email `n/a`, which was `UNIQUE` only at the receiver. That peer answered no commit for over 100 s. With 10,000 in one import it had not ended after five minutes.

**Cause.** Each new rival disturbs all holds of its value, and `Settlement.decide` starts over. A round held one rival, and in each round `FaultFinder.findClashes` weighed all rivals once for each of them. So one arrival cost the cube of their number.

**Fix.** One search weighs a crowd once (`FaultFinder.thinOut`), and holds all but its eight strongest claimants at once. Those eight go through the usual rounds.
The study's patch held all but the very strongest. That is wrong if another fault then holds the strongest, since needless holds are lifted by age and not by rank. It can still happen if all eight are held for other faults.

| iterations | 518cc288, at 40 and 160 rivals | now |
|---|---|---|
| one more rival | 0.9 and 48.8 million | under 6.25 times as much at 160 |
| an import of five times as many | 1.5 and 22.2 million | likewise |

**What is left.** One more rival still costs in step with the others, and they are decided in one turn.

**Test.** `CrowdsAtAHoldTest`.
