# Telling a slow neighbour from an absent one

## The problem
A wave is sealed when all its parts have arrived or are *stuck*. Going on without a neighbour has two effects. Each stuck change gets a notice, which goes to all who follow its origin. And stuck changes leave the origin's window, so it commits more.

The prototype gave up on a link after 4 s in which the neighbour had taken nothing. Loading 50 million rows into 300 processes, it ran out of memory at a quarter. With time-outs of two minutes it finished. Which part did the harm was not known.

## Finding the cause
Temporary counters in each peer gave the frames' sections by kind, the time-outs by kind, and the longest turn. The load was
`crosswalk-lab week --peers 300 --rows 12000000 --seed 5 --steps generate,up,load`, on 16 cores of a shared machine. Each line is 30 s of one run.

| from the start of the load | longest turn | links given up as silent | connections closed | all frames | notices stored | messages |
|---|---|---|---|---|---|---|
| prototype, 0 s | 6 s | 60 | 0 | 89 MB | 5 MB | 2,133 |
| 30 s | 18 s | 481 | 3 | 3,225 MB | 1,377 MB | 5,319 |
| 60 s | 35 s | 334 | 75 | 5,408 MB | 2,226 MB | 5,151 |
| 90 s | 34 s | 289 | 4 | 5,574 MB | 2,494 MB | 4,565 |
| 120 s | 90 s | 118 | 473 | 1,319 MB | 619 MB | 793 |
| busy is not absent, 30 s | 10 s | 4 | 0 | 568 MB | 2 MB | 28,684 |
| 90 s | 6 s | 0 | 0 | 343 MB | 8 MB | 33,064 |

So it begins with **long turns**. Nineteen busy processes share a core, a turn that applies 2,000 rows takes many seconds, and only the engine could say that it was alive.
A wave of the load has about 140 kB of notices, and an origin's first four stuck waves were flooded to every peer. Connections closed mostly later, when the machine was short of memory.
Requests for seals (12,000 in 30 s) and the flooded words (177,000) were many, but small.

## Options

| option | result |
|---|---|
| Longer time-outs | Not tried again. A real outage must be handled within 10 s |
| Shorter turns | Not built. One message is applied in one turn, and at a twentieth of a core that alone is over 4 s |
| The second core's rule: a peer whose own turns are long waits up to a minute more | Not built. One long turn would hide a real outage, and an idle peer would still give up on a busy hub |
| Only the link's pings decide | Not built. They go on while a disk hangs |
| **The link's thread vouches for a long turn, while the engine's thread still uses the processor** | The last two lines above |
| Only making notices cheaper ([pages](third-pages.md)), with no vouching and no forgiving | Not enough: see below |

The last two were run side by side, with 100 peers, 2.5 million rows, seed 3 and five cores each. With vouching no link was given up, and the load took 171 s.
Without, 685 links were given up in 150 s. Pages were then 1,056 MB in 30 s, against 19 MB of messages. It had entered 56% of the rows when the other had 85%, was hardly moving, and was stopped. Its memory was still 19 GB, against 17.

## The rule
`Presence` has the states.

- A **busy** neighbour is waited for. Its link thread says so once a second during a long turn, and its frames say so when it has spent over half of its time in turns, or has messages left to take.
  Waves stay open, so the origins' windows fill and their commits wait.
- A **silent** one is given up after 4 s, and one without a connection after 1 s, as before.
- A **slow line** is given up too: a message has waited 4 s while neither end was busy. The prototype waited as long as anything moved, so one slow line held up all of an origin's other readers.
- A short silence is **forgiven**. A link that is behind gets its backlog through a window of 2,000 unanswered changes, and holds back no origin. Under a steady load it may never catch up, so one false alarm would last as long as the load.
  If the same process is heard within 6 s, it is waited for again at once. The longest collection of garbage that was seen took 2.4 s. The gain of this rule is not measured by itself; `OverloadTest` shows the case.

The simulator's `Host.lag` cannot show the fault: it delays a peer's frames, which is a slow line, and its turns take no time. So the tests have a small harness of their own, with long turns and lines of a given speed.

## Results
One network of 300 processes on 16 shared cores, with 2 million rows and seed 7. These are single runs, one after another, with the counters on.

| run | links given up wrongly | result |
|---|---|---|
| the load | 0 | 82 s, with turns of up to 14 s |
| 2,000 edits/s for 40 s, cold | 0 | The slowest edit showed 10.2 s after it was due, so **the run was void**. Up to 8.2 s of that was the wait for the answer |
| the same for 60 s, `--offline 5 --kill-hub --audit` | 0 | No finding and no difference; 4.3% held needlessly. The slowest showed 7.4 s after its answer, but 12.2 s after it was due. The lab could not take its last read of the largest campus |
| the same for 45 s, with all peers stopped for 15 s | 0 | The slowest took 29 s. Quiet 3.5 s after the last edit had shown |
| 8,000 edits/s for 60 s | 0 | The slowest took 108 s. It drained, with 0 differences in 5.0 million rows. The largest peer had 276 MB |

A later build, with the shorter tick, ran 100 peers on ten cores, with 300,000 rows, seed 11 and 1,000 edits a second for 60 s. With `--offline 5 --kill-hub --audit` it was valid: no finding, no difference, 7.4% held needlessly, and the slowest edit shown 3.0 s after it was due.

## Wrong guesses
- I first had frames report what had been *received* as well as what was taken. That cannot tell a slow line from a busy reader, since frames that come during a turn are not yet received. The reader has to say that it is busy.
- I expected connections to close under overload, and planned a longer time-out for them. With the notices gone, none did.
- Deposits go to further keepers when one has not confirmed within 1.5 s, which I took for a second loop. They were about 130 MB of the load's frames, beside 270 MB of messages, and did not grow.

## Open
- **A neighbour that stays busy slows the origins that reach it**, and their later transactions wait at other peers too, listed as `waiting_for_peer`. That is the price of back-pressure, [most of which has since gone](slow-neighbours.md).
- **A real outage during a bulk load costs far more than the load**, as the run without vouching shows. Each stuck change has a notice of some 55 bytes at every follower of its origin, and nothing holds that origin back.
- A link that has been away for long holds back no origin until it has caught up.
- **Time-outs add up.** A wave can wait out one neighbour, and then another that has failed meanwhile. That is the likely cause of the 10.2 s in `faults --virtual 1 --seed 728 --peers 6 --seconds 22 --tangled`.
