# Large work in the third core

**Problem.** A bulk import, a backlog or an edit with a huge fan-out must not stall other origins' edits, or local reads and writes.

## What is sliced

A firing is only a list of speakers and slots, and each speaker compares what it says with what it has said. So it can stop anywhere and go on later, whatever has come since. Fan-outs to other peers, resends and sweeps are jobs of that kind.

The prototype bounded a turn by 3,000 changes and 1,000 edits, each of which began its fan-out at once with up to 1,400 steps. By that arithmetic, 500 edits of popular rows could make one turn of 20 s.
A turn now ends after 8,000 steps of replay for messages, and as many for commits, and beyond that a fan-out becomes a job at once. A large commit has a turn to itself, so earlier answers do not wait for it.

## What was not

Three peers ran as processes on three cores. Two of them committed a small edit every 50 ms and waited until the other showed it, while 100,000 rows went by. These are the longest times in seconds, at the peer that does the work.
Each figure is one run. Those in brackets shared the cores with a simulation.

| large work | another origin's edit shows after | a local write | a read | peak memory |
|---|---|---|---|---|
| a laptop's backlog of small transactions | 0.8 | 0.5 | 0.3 | 320 MB |
| a fan-out to another peer | not measured by itself | 0.3 | 0.4 | 320 MB |
| showing that fan-out there | not measured by itself | 5.8 (8.3) | 1.5 (1.9) | 590 MB |
| one commit of 100,000 inserts | 6.8, 7.2 (21) | 6.6 | 0.4 (1.1) | 610 MB |
| a fan-out by a mapping within the peer | 11.9 (14) | 11.6 | 1.5 (1.9) | 980 MB |

The second core keeps such stalls under 2 s ([large-work](large-work.md)), so this is a step back. In the commit of 7 s the collector took 2.8 s. Of the rest, a quarter went to replay, 30% to the trial of the constraints and the step, a fifth to writing, and a tenth to the edits.
No part is large enough for slicing it alone to help.

| option | outcome |
|---|---|
| Show an own transaction first, and run the rules within the peer as a job | It would show in two steps, and could no longer be refused for what those rules give |
| Hide it until that job is done | Later local writes must wait for it, by its origin's order |
| Slice those rules for other peers' waves only | An own edit of a row that the job has not reached would show that row's part of the hidden wave. And the step is still one turn |
| A coroutine on a branch of the store, with a stamp that is drawn ahead, as in the second core | **Built later: see [large steps and commits](third-large-steps.md).** The branch needs a `Replay` and a trial of its own. It must begin again if a row that it has read is written, and also if one is shown or held, which writes no row |

**A wrong guess.** A commit that was never answered in `chase` looked like a long turn. But that run is in virtual time, in which a turn takes none. One wave could fill the origin's whole window of open changes, and then no commit was taken. `TurnsTest` shows that with a wide fan-out.
The largest wave now counts for half of the window at most. At first every wave did, which let an origin run further ahead of a busy neighbour than `OverloadTest` allows. The generator of `chase` has changed since, so that seed itself proves nothing any more.
