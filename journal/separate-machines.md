# Separate machines

## The questions that one machine cannot answer

1. **Does the write path survive a power cut?** `kill -9` leaves the page cache, and the simulator's disk is our own idea of a disk. A machine that drops its unsynced writes is not.
2. **What does distance cost?** A sheet takes some 18 turns in a row. On one machine a hop is free; at 40 ms there and back, half of them may cost 20 ms each.
3. **Do 100 peers come back within 90 s on 8 cores,** while the other 200 go on at the peak?
4. **Is the full size void only because 300 peers share one disk?** On the rig they have three.
5. Does the manual's procedure start a network on machines that share no files?

The smallest cluster that answers them is the targets' rig: three machines with 8 cores and 100 peers each, and a fourth for the load.

Its machines are virtual, and their traffic goes through tunnels that take a quarter of a core at each. Their processors can differ. A cut of the power drops what was written without a sync, on ext4 with a journal, and never tears a block.

## First answers, at 5f680421
300 peers, 2 million rows, seed 9401, 5,000 edits a second. One run of each, one after another on the same network.

| run | result |
|---|---|
| The first start of 100 peers on 8 cores | 130 to 144 s |
| No added distance, 60 s | Void: the cores were full. Acknowledged p99 21 s, shown p50 3.1 s, slowest 32 s. 0 differences |
| 40 ms, 50 s | Void: 4,853 transactions stood still for a minute after all others had drained. 0 differences |
| 40 ms, 70 s, one machine cut off for 15 s, and 18 s later another's power cut | Void: **it drained only after ten minutes**, and the last peer served after 544 s. **Nothing was lost**: 0 differences in 5.5 million rows. But 10 transactions showed in parts |
| Four peers from bundles, one on each machine | It worked. `status` called the other three "no answer", though it had no token to ask them with |

So the write path held, and all the trouble was elsewhere. None of these four had shown on one machine:

1. **The driver drowned in handshakes.** Away from the loopback the API is HTTPS. Each call that waited for a connection opened another, and in two of the runs almost nothing was sent for ten seconds; then all came at once. It now connects before its clock starts.
2. **The first peers to start starved the rest.** A starting peer took the lowest claim to the cores, to spare those that ran. After a power cut those that run are catching up, and are slow because the others are absent.
   Giving the starting ones the highest claim would have starved the links of the started ones instead; that was not built. Now a crowd compiles first, a few at a time, and then opens together.
3. **A large outage fed on its own notices.** Of 122 samples of the engines' threads, some 80 received, stored or judged notices, and almost none handled a row.
4. **Transactions showed in parts**, in four shapes.

I had expected the power cut to find a missing sync, and the distance to be the main cost. Both guesses were wrong.

## Second answers
Another three machines, 2 million rows, seed 4201, 5,000 edits a second, and one run of each. Several changes lie between these and the first, and the machines may differ, so the gain of each is not known.

| commit | run | result |
|---|---|---|
| d9b9c8a0 | The first start of 100 peers | 79 to 82 s |
| | No added distance, 35 s | p99 2.7 s, acknowledged 252 ms, 0 differences. Void for one delete that "never showed" |
| | 40 ms, 50 s | **Valid**: p50 1.75 s, p99 3.7 s, slowest 5.7 s |
| 33800ad9 | All 300 restarted, and then the peak, with the audit's reads | 8 s behind after 10 s, when the faults began |
| | The same two faults as before | 100 peers served after **84 s**, and it drained after 260 s. 26 GiB on that machine. 0 differences in 5.0 million rows. One finding: a visitor's name was a placeholder for seven steps |

- **Distance costs about 0.4 s at the median**, which is some twenty one-way trips of 20 ms. That is more than the nine that I had guessed; the tick may round each of them up.
- Of the 84 s, 59 went into starting and compiling, at 4.7 s of a core for each peer, and 23 into opening. The goal of 20 s needs compiled code that processes can share, which JDK 25 does not store.
- **The delete that never showed was the driver's fault.** It came 140 ms after the student's enrolment at a new campus, which showed both in one step, and so never had the exam. `history` told that in a minute.
  The generator already let a grade rest for ten seconds for this reason, but not an enrolment. Timed runs now do. Audited and virtual runs keep the case, since they can judge it.

## The full size
Seed 9403, on the machines' own disks. Loading 50 million rows took 740 s. No query failed in ten minutes at fcadc80c, but the run was void, with a p99 of 21 s: the peers used 20 of the 24 cores, and one machine was full.
One campus there used two thirds of a core, as with the [jobs that pile up](third-jobs-that-pile-up.md); I did not look at its stacks.

I then restarted all with that mended (56 to 103 s), and expected a better run. It was far worse: 2,500 edits a second for 30 s already took up to 25 s, and at 5,000 it never caught up until the load ended.
Samples showed ordinary rows and syncs, and no single cause. The caches were cold, and the network had a fifth more rows. **Whether the change itself had a part is not known.** No row differed in either run.
