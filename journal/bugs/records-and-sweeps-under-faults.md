# Open: what fresh seeds under faults still find

All were run on 4a0cef3c, on a shared machine.

## A separate checker's record on real peers
Seeds 501, 505 and 506 passed. Each of 502 to 504 had one finding: an edit took over 10 s, although its origin, its reader and a route between them were well.

| seed | was listed as | meanwhile | verdict |
|---|---|---|---|
| 502 | it waits for dun to hear from gow | that link had been cut until 2 s before | an allowed wait |
| 503 | it waits for gow to hear from eck | that link was cut | an allowed wait |
| 504 | it waits for dun | dun was well, and two other campuses were recovering | it names a connected peer. Not traced |

Two earlier findings did not repeat in these six, and their records are gone. Their causes are not known, and they have no test:

- With seed 501, a peer showed a laptop's later edit while its correction was neither shown nor listed, as a campus recovered. A seed does not fix the timing of processes.
- A neighbour showed one of two corrections while two campuses were down.

## In virtual time
`faults --virtual 1 --offices --peers 6 --seed N`, with and without `--tangled`, failed in 9 of 180 runs from 740000 on.

| seeds | finding | cause |
|---|---|---|
| 740004, 740067 | an own sheet is missing after a lost disk | [a gap in the log](a-lost-disk-left-a-gap-in-the-log.md), traced in the first. Mended |
| 740012, 740081 | a report card shows in part | not known |
| 740028, 740030, 740051 | two unharmed neighbours need over 10 s | not known |
| 740035, 740082 | a wait names connected peers | not known |

In 740012 a pupil was renumbered, and one of her marks was regraded and then cleared, while a relay was down. The far campus was cut off too. As it caught up, it showed the last of these transactions with the first mark, for 121 ms.
