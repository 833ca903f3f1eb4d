# Deposits go where their transactions go

## The problem
With [two keepers](third-deposits.md), three lost disks could take a transaction whose rows a fourth peer still showed, and the repair then took those rows back. The second core kept it. 14 of the 22 cases of `RelayedDepositsTest` failed, and one more was expected to.

## Options
Only the last was built.

| option | why not |
|---|---|
| A third keeper | It passes the test's chain of four, and fails a chain of five |
| A campus that has heard of an origin keeps all of its log up to there | One number for each link, and no gaps. But one edit of a popular course drags a whole log to every campus |
| Rebuild lost transactions from the claims that others hold | Mappings cannot be inverted, and a transaction would come back in part |
| **An entry goes ahead of the first message that names it**, on each link | chosen |

The second core needed routes, a queue of owed deposits and a way back for this. Here the sender stores one number for an entry and a link: the message that it went with.
Whoever takes a message has taken all earlier ones, so that needs no confirmation, and a message that was for a lost disk voids it.

**The wrong guess** was the cost, for which this had been left out. `crosswalk-lab count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5`, one run each:

| | two keepers | and forwarded, compressed |
|---|---|---|
| stored deposits for a visible row, after loading | 90.7 B | 49.2 B |
| all stored bytes for it | 383 | 342 |
| loading, for a derived row: puts, bytes written, bytes sent | 7.70, 1,276, 384 | 7.78, 1,168, 277 |
| grading: the same | 7.67, 988, 210 | 7.98, 1,048, 271 |

Forwarding and compression were measured only together. The counts are of bytes before the store's own compression, which cannot shrink what is encrypted. With larger campuses an import may reach more others than here.

## The way back
A recovering peer asks its neighbours for its log. One that recovers too asks its own, and so on. Peers on a cycle must not wait for each other, and the fixed two passes of before reached only through one lost relay.

An echo algorithm would know when all has come, but its tree breaks when a peer restarts. Instead each answers with what it has, and again when it gets more. An origin that has begun its repair without an entry starts over.
It cannot have become ready by then, since no message passes a page of a log, and peers that recover together count rounds of messages anyway.

As first written, every recovering peer would have ended with the log of every other. So a request carries its distance from the origin, and a log moves only towards it.

## Former neighbours
A link outlives its mappings, since the retractions must cross it. So a recovery waited for every laptop that had ever moved away.

Closing the link as for a retired peer breaks when a mapping is put back and only one end has seen the edition between. Repairing one link later, while ready, needs a second kind of repair.
Now a released neighbour is checked when the two next meet, and the peer starts over if that one has any row of its, or an entry that the log lacks. That costs a second recovery where the neighbour was away for both the parting and the lost disk.
