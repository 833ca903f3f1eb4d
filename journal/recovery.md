# Recovering from a lost or old disk

**Problem.** A peer's log can be fetched back from neighbours, and its rows follow from logs. The hard part is what it had
*sent*. Those adverts rest on tokens that only the lost disk could close, so a row that the recovered peer deleted would live on
downstream for ever. Dropping them first would make every such row flicker across the network.

## Taking back what a lost disk had sent

| option | why not, or why |
|---|---|
| Close the lost tokens themselves, by their ranges | Somebody must know the exact range of every lost start. A generous range may catch another peer's token, and that would delete a sound row |
| Put one token for the peer's whole life into every advert | Simple, but about 9 bytes more for each row and hop, always, for the sake of a rare event |
| **The neighbour closes its own passes** | Everything downstream rests on those too. It needs only the ranges of the *new* tokens, which the recovering peer knows, and costs nothing until a disk is lost |

These were weighed on paper, and only the last was built. The new adverts and the retraction travel under one *repair*, a stamp that
is sealed like a transaction, so other peers swap old for new in one step that changes no row.

**What failed.** A stale advert gets an extra token, so that news can end it and spare its sound twins. At first all got the same one.
Round a cycle, the news for that token reached a row before its own retraction did, which then looked like old news and was not
passed on: a deleted row stayed. The simulator found it in one of 600 seeds. Each row now draws a token of its own.

**A repair is never claimed.** Otherwise one absent peer would hold the repair at all the others, and until then the recovered
peer's deletes would have no effect there. Instead neighbours claim whatever they send to a recovering peer, and nobody closes a
claim on its links until it is ready. That alone showed transactions in parts: the claim on the way *to* the recovered peer was
closed while the rest, now in the repair, was stuck further on. Three remedies were weighed:

| option | why not, or why |
|---|---|
| Stay in recovery until the repair has reached everybody | One absent campus anywhere downstream would keep the peer at 503 |
| Claim repairs, and let such a claim hold whatever had waited | It cannot say which transactions it is about, so it would hold them all |
| **Send what a claimed or unsealed transaction did under its own stamp** | It is then claimed, row by row, wherever it gets stuck, as it would have been the first time. Such a transaction also waits for the repair, which takes back the old rows |

**An old copy may meet the wrong neighbour first.** The simulator had one show the echo of half of its own forgotten transaction.
An own stamp that the log lacks now starts a recovery, and `restore` marks the store so that any neighbour does.

**A gathering peer sends nothing.** With half of its inputs it would pass on values that the other half beats. But two neighbours
that both gather would wait for each other, so those two do exchange, and count up hop by hop until the count spans the network.

## Deposits

A transaction goes along in the first frame that has any message, until one neighbour has confirmed it, and later only with messages
of its own. So nothing has an effect elsewhere that cannot be recovered, the usual case needs no frame or sync of its own, and a
hub's laptops do not each keep its whole log. Nobody notes who has which deposit, so a neighbour that recovers is sent them all.

## Changes of definition

The first plan was to have every peer recover. That is right and needs no new code, but no peer would answer until the last laptop had
been online. So a peer keeps what it had received, works out its rows alone, and repairs each link when the other end has the same
definition. Changing rows in place was rejected: indexes, exports and holds all depend on the definition.

## Measured

Single runs with real processes, on a 32-core machine whose load average was above 100, so they are upper bounds. The network was
`crosswalk-lab week --peers 12 --rows 300000`.

| | |
|---|---|
| A campus with 45,000 rows loses its disk | all inputs in after 20 s, ready after 72 s; all 300,005 rows then checked, with no difference |
| All 12 peers restart with one table added | all answer after 73 s; resending was still going on after 167 s, when the run was ended unchecked |

Most of the time goes to the retraction, since every row downstream gets new passes, and after a change of definition that happens once
for each hop. Sparing the links that a change does not concern is the obvious next step. A repair also opens in a single step at each
peer, whose memory grows with the rows that it touches.
