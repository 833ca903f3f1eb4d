# Why there is a third core, and the designs that lost

## The problem
With 300 peers the [second core](second-core.md) is unstable at 1,000 edits a second, a fifth of the consortium's load: its [board](the-board.md) of reliances grows with the backlog, and the backlog with the board.
Its wrong answers did not end either. Of its 208 bugs, 109 go back to three decisions: an edit of a derived row is a patch that has to find its own way home, a row has no identity, and each cell is dated alone.
Mending them one by one added 11,000 lines, and left 70 known issues.

The second core came from a model without holds or laptops, which had never run on 300 processes. That was the wrong guess to avoid. So each design below was built far enough to run the scenarios, and the serious ones ran the consortium.

## The designs
All are in this repository's history. Each commit has its own pages of results at its top level, or in `models/`. The figures here are those pages', from single runs.

| commit | design | result |
|---|---|---|
| d0e8a48e | Three sequential models of the meaning, with no delivery: `operations`, `identity` and `keys` | They gave the 104 scenarios in `scenarios/models`. `operations` became the meaning |
| 2f8cd2bb | The machinery (replay, delivery, admission) under a plain meaning, in 7,256 lines | It carried 5,000 edits a second on 300 processes, at 47 µs and 415 bytes written for a row. It showed that a meaning must come to rest on every subset of a log, and that placing rows anew to resolve ids does not agree with holds |
| 43ab97c0 | That machinery with rules that keep no memory of what they said | The closest loser. It is cheaper for a row and carried the peak too, but passes fewer scenarios, and its rules for echoes lost rows without a word |
| 0e9de672 | Another way of recovery and waiting, under the plain meaning | It held 34% of deliveries needlessly in an outage |
| b989e272 | The full meaning, with a wait of up to 400 ms against speculation on cycles | 9 runaways in 500 random networks, against 4 in 150 without it. Pacing replaced it |
| **1a4796ea** | **The full meaning as two pure step functions, and a replay that knows nothing of it** | 427 of 451 scenarios. With 2 million rows on 300 processes, a p99 of 0.8 to 1.2 s at 5,000 edits a second, at about 110 µs and 965 bytes for a row |

## The choice
The winner costs twice the plain meaning for each row. It won because a new rule of the meaning needs no new machinery: replay notes what a step has read, and steps it again when that changes.
The earlier cores died of rules that each needed bookkeeping of their own.

What the trials taught:
1. Small judges miss what breaks at 300 peers. Four builds passed them all, and then collapsed or lost rows there.
2. All children must say exactly the same of their parent, or a popular course becomes quadratic.
3. Ordinary work may need no flood, and no agreement of the whole network.
4. A slow link is not an absent one. The winner got this wrong, and ran out of memory at a quarter of 50 million rows.

## From the prototype to the product
It could have been written anew from its pages, or copied and then mended. It was copied, 16,240 dense lines that format to 20,970, because it passed judges that a new text would have to pass again from nothing, and its pages do not hold every rule.
The price is that the tidying comes second. [Two cores side by side](two-cores-side-by-side.md) says how it lands meanwhile.
