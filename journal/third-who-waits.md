# Which transactions wait for an absent peer, and what each rule costs

**Problem.** A transaction must never show in half, and connected peers must go on. A peer that waits for every stuck change keeps the first promise and breaks the second. It has to decide from the definition, and from notices without values.

This is the prototype's rule, with its figures (1a4796ea, `WAITING.md`). [New subjects](third-new-subjects.md) and [stuck rows](third-stuck-rows.md) say what changed later.

## The rule

A sealed wave of another origin waits if

1. a stuck change may reach a table's rows or a column here, which its edit has not reached by another link;
2. it changes a stuck binding whose placeholder is mentioned here;
3. it needs a wave that waits;
4. it edits a row whose insert waits here; or
5. it came through a row that has yet to hear of an earlier change which a mapping tests.

The search drops a path only where the meaning sends no echo, a constant contradicts it, the last guard was never open for the subject, or it leaves a laptop. The prototype also assumed that a new subject has no older rows, which was wrong.

## What each part costs

Deliveries that were held with nothing missing, in grading week in virtual time. A has 2 of 40 campuses away. B has 3 of 24 away, one of them a hub. Each rule was switched off by itself, from 2.46% in A and 19.68% in B.

| rule | points in A | in B |
|---|---|---|
| A stuck guard row may let others through | 0.29 | 0.44 |
| But not for a new subject | -1.95 | -0.51 |
| A live route excuses a column, and not the whole row | 0 | 1.17 |
| A stuck child may bring its parent | 0 | 6.71 |
| Rule 4 | 0 | -0.07 |
| Returns, filters, losing values, and rules 2 and 5 | 0 | 0 |
| Guards known for each link, and constants tested at every hop | -0.03 | -0.51 |

The last two refinements were removed. Letting a row that has arrived excuse its parents brought the whole to 2.49% and 13.63%, against 2.14% and 10.20% for the rule before it, which passed 375 scenarios where this passes 400.

**A trap.** Another prototype (0e9de672) held 34%. It let a stuck child's parent flow into every parent head, so a course could become any student. That alone takes B from 19.68% to 32.43%.

**The margin was thin from the start.** Two other seeds of A gave 9.21% and 9.06%, against an aim of 10%.
