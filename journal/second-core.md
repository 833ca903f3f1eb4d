# The second core

## The problem

The first core (commit 8910e27) kept one support for each fact and repaired the rest when that went. Whether a repair was right depended on the order in which
things arrived, so each rare seed asked for one more rule: renewals, dockets, parking. Their pages are in this folder. We knew that this did not converge because
new seeds went on failing, and because the failures were of the plainest kind: half a transaction, a held update that lost its
old value, a correction on the wrong row. It was also too slow for grading week; [the manual](../docs/performance.md) compares the two.

## The idea

Nothing is ever taken back. A *derivation* says that a fact comes about from a certain time on, and names the tokens that it rests on. An *end* says when a token
stops. Both are true for ever, so they may arrive twice and in any order. The meaning is that of running all transactions one at a time, in the order of their
stamps (`docs/semantics.md` at 0487a0a), and each peer runs ahead on whatever it has. What a reader sees is a separate question: an item names the transactions that
it needs, and work that leaves something out because of another transaction says so.

It replaced the first core in place. The simulator's reference was written again from the page on the meaning alone, without a look at the engine. On its first run the new
engine passed about 140 of the 155 scenarios.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How does a sender know what it has sent? | It does not. A combination of premises goes out when its last premise is fresh, and each fresh end follows it. | A record for each link and firing: a write and a read more for every derived row. |
| What is a token? | A hash of what it rests on. | A counter. After a lost disk every token would be new, and a delete could not end the old copies. |
| Which derivations travel on? | Those that no other covers, chosen once for each row. | Choosing for each link, which again needs a record. |
| Where do a course's ten thousand derivations live? | Each in the exam that brought it. The course has copies of the few that cover the rest. | In the course, whose record would be rewritten for every exam. |
| Which exam stands in when one goes? | The next in a shuffled order, from a place that the end's hash chooses. | The oldest: deleting oldest first would replace it every time. |
| How is a link put right after a lost disk or a change? | The sender gives all again, the receiver ticks off what it knows, and ends the rest. | Giving both directions of each link back to their owners: two mechanisms. |
| Who knows that a placeholder was sent? | The receiver, from the births of what it has. | The sender, which would have to remember every row. |
| What of a laptop's answers to old transactions? | Its campus carries them as a repair of its own. | Publishing claims for laptops: three days of claims at every peer. |

None of the rejected ways was built, so these are arguments and not measurements.

## What the design had wrong

**Names nested for ever.** With `UNIQUE (a, b)` and a head that puts its invented key into `a`, an offer bound X to name(X), then to name(name(X)), within one phase. A
binding to a placeholder now waits a phase and must be the lowest to start, so a chain goes on only while hashes happen to fall.

**Equalities should not compete.** At first only the winning binding passed. But the lower binding often rested on the one that it then stopped, and so took away its own
support, three times over. One insert in a network of two peers made 908 derivations of 112 facts and did not end in 5 s. Now a binding to a placeholder is never stopped.
Two other cures were built first. Marking the bindings that were made from placed values made more facts, 143 against 112. Letting every such binding pass, with no verdict at all, made 39 of
400 seeds too slow against 21, since every member of a class is then placed in every other.

**A wrong guess could outrun its correction.** On a cycle that converts and tests one column, a pass's end was revised to phase 4, 6, 8 and so on, a lap each, towards the limit of 1,000.
No fact is stopped after phase 32 now, and what is monotone cannot be chased.

**A worse copy is not always unobservable.** Evidence binds the linked placeholder in it, and a failed better copy meets fewer reads. Keeping those mended five of the ten shrunk wrong seeds of one batch.

**An erasure must not come home.** It went round a cycle, met other mappings there, and deleted a student where a registrar had deleted an enrolment.

## What the first code had wrong

Each of these broke one invariant, and was mended there.

| invariant | how it broke |
|---|---|
| An inventory gives all that may have been sent. | A recovered peer heard its own echo first, and gave that in place of the original. The sweep then ended both. |
| Whatever covers a gathered row's derivations is replaced when it ends. | Only copies were. |
| Every end reaches every row that a sent combination went to. | The bound on shadowed premises counted those that a fresh premise had only just shadowed. And a fan-out that was put off, and an end that came meanwhile, each took the other for sent. |
| A seal covers all that is in flight. | An origin that lost its disk forgot what a relay still owed it. A repair's errand now waits for the relay's debts. |
| A repair is no part of the meaning. | A transaction showed without a part that needed a repair. |

## What made random seeds slow

The measure is the number of 400 random seeds, with all features but lost disks and changes of definition, whose engines need more than 5 s or 2 MB. The machine was busy, so a few either way mean nothing.

| after | too slow or too large |
|---|---|
| the first run (500 seeds, scaled) | 60 |
| a binding to a placeholder waits a phase, and a lower one does not stop it | 45 |
| no fact is stopped late | 47 |
| one shadowed premise to a combination; spelling counts only where it reaches the head; no binding to a placeholder is stopped | 24 |
| giving up on premises whose lives do not meet | 20 |

The wrong guess was that verdicts were the cost. They were the cause of the history, but the time went into multiplying it: nine reads with five candidates each, tried in full whenever any had a fresh end.

The archive first took only what was stable, since a reader further on may not have seen the end. One absent peer then kept every update of a hot row in its record: 1,200 updates took 33 s. Now it takes
what this peer's reader has seen ended, and work that reads the row relies on that. In the same way a verdict relied on every unstable transaction in its cell, so 160 updates made notices by the square; a
reliance that this peer's earlier notices imply is now left out.

**Lag multiplied histories.** With turns 700 ms apart, a week of 48 peers stuck in one turn, on a student whose exams go round a ring: each exam had over 400 derivations. While nothing is stable, no premise
shadows another, since some reader might have the one and not the other, so each hop multiplied the histories of five reads. Where a premise has three or more covers it is now left out anyway, and the carrier
relies on what the cover needs. That run then went on, with turns of up to 3.6 s in the 50 s that we watched. The first version let two premises shadow each other, one by this rule and one by being better, and lost rows in 2 of 400 seeds. Bounding
the search for needless reliances, which was at the top of the stack, had gained almost nothing.

## What it costs

Waiting is stricter. The first core let any arrival of an edit excuse all of its stuck parts, which was where its half transactions came from. Without that, more is held during an outage although nothing of it
turns out to be missing. And every match sends its own derivation of a gathered row, so a join of a table with itself on a cycle that invents keys is dearer than it was. [The guarantees](../docs/known-issues.md) list what is left.
