# Many origins in one row

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** A row is [picked once for each set](completion.md) of its unsealed transactions. If each campus on a chain gives one course its own id at the same
moment, every id changes what all rows further on rest on, so every set needs passes of its own. Nine campuses did not finish in ten minutes.

| option | outcome |
|---|---|
| Pick only the smallest and the largest set | Nine took 25 s, and twelve did not finish. A peer that shows some other set loses the row for a step. |
| Prune a join by the gate of all its passes so far | Changed nothing alone: the output was exponential too. |
| A witness that outlasts a change of key | Would end the resending itself, but needs an export for every rule, and two such changes can close a cycle unseen (reasoned). |
| Pick the prefixes in stamp order, and show in that order | Seals overtake messages, so a later transaction may show before a peer learns that it should wait (reasoned). |
| Keep a message out of a full row until a rival is sealed | Deadlocks on a ring (reasoned). |
| **Beyond eight sets, the newcomer joins the crowd** | It is picked only with all its rivals, and shown once they are sealed. It waits only for those that came before it, so it never matters that they already show. |

The rest of the message goes behind the same gate, news included, so a search can skip every pass that the crowd has ended. The wait is for seals, which wait for nothing
that is shown, and it ends once nothing has come of them for eight seconds. A rival that is then held for a peer does not hold the newcomer: that is as if it had come after the rival's seal.
An own edit and a repair cannot wait, and are still picked in up to 64 sets.

Times are for all peers on one thread of a busy machine, with three exams of one course. No step lacked a row.

| campuses | 9 | 12 | 20 | 30 | 30, three seconds apart |
|---|---|---|---|---|---|
| seconds | 1.1 | 1.8 | 11 | 92 | 11 |
| passes | 3,860 | 9,435 | 40,206 | 136,671 | 35,418 |

That is polynomial, but steep. The meaning itself has an entry for each campus in each stretch between two ids, and an id that comes late makes the later stretches again.
With a limit of 4, 8 and 16 sets, sixteen campuses made 14,523, 16,336 and 20,379 passes.

## How exact it is

The limit was set to one, so that every meeting made a crowd. Of 2,000 seeds without faults, two showed a transaction in two steps: a step that was too large for a turn admitted the
newcomer before its rivals. A crowd's gate now opens once they are judged. Of 3,000 seeds with faults, two more did, and one was traced. A transaction's news went on alone, its replacement met the crowd a
message later and was needless there, and so nothing told the next peer to wait. With the real limit that was about one seed in 200,000.

| option | outcome |
|---|---|
| A higher limit | Rarer, but not gone, and dearer. |
| A notice that travels downstream under the newcomer | Its seal would wait for peers that get nothing of it (reasoned). |
| Delay the acknowledgement until the crowd is sealed | Two newcomers in two rows would wait for each other (reasoned). |
| **Gossip the meeting, ahead of acknowledgements and seals** | The traced case failed under 29 of 61 seeds before, and 4 after. In the one of those that we traced, the crowd took more than the eight seconds. |

A newcomer that already waited for a peer was at first not kept back. But its stuck part meets the whole backlog of the peer that returns, and the closing came before that
was sealed. One case split a transaction under 29 of 101 seeds, and then under none.

Meetings are kept only in memory, so a peer that restarts relies on the crowded gates alone.

## Other things that multiplied

| what | cure | measured |
|---|---|---|
| News took on the gate of each derivation that brought it. | It keeps its own, and a new derivation brings only what ends it soonest. | 20 campuses: 1,232,051 items, then 197,579 |
| Origins that entered the same rows at once left a pass each, and a later join made every combination. | A pass that another outlasts is *relieved*: what rests on it stays, but it gives no new joins and covers for nobody. Ending it would bring back [the chase](exchange.md#what-went-wrong). | seed 311695: 25 MB, then 1.7 MB |
| Placeholders that are all bound to each other gave an advert for every path through their aliases. | An advert whose witness includes another's is dropped. The search still went down every path, until [the meaning lost them](slow-seeds.md#paths-through-aliases). | seed 3092579: 103,962 adverts in a row, then 2,453 |
| A table dropped an advert that only an unsealed own edit had made void. The set without that edit then tried again a phase later, for ever. | Tables and exports drop only what is void in every set. | seed 3062285: past phase 100, then done by phase 6 |

Doing a peer's work in the order of virtual time was meant to spare wrong guesses. On 13 slow seeds it changed little in most, and was dropped.
