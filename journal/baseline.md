# The baseline

Commit `6746174` is the first on which the main job ran from start to finish with every row right. Later versions are measured against it.

```sh
bin/crosswalk-lab week --dir /tmp/week --peers 100 --rows 1000000 --rate 1000 --seconds 60
```

One run, on a 32-core machine that was also doing other work:

| | |
|---|---|
| last registry shows an edit | p50 235 ms, p99 939 ms, slowest 1.28 s |
| acknowledgement | p99 203 ms |
| load | 47 s |
| CPU for each derived row | 885 µs while loading, 2,970 µs while running |
| memory, disk | 18.5 GiB; 1,112 bytes for each visible row |
| check | 1,208,868 rows and 10 holds, no difference |

The runs before it were void, each for a fault that the simulator's small networks had not shown:

1. One turn ran for minutes, trying every combination of dead passes.
2. 15 differences: two passes that each ended because the other covered it ([exchange.md](exchange.md)).
3. 13 differences: on a ring, a more direct copy of a value stopped the copy whose passing had opened its route.
4. 11 differences: a grade scale's placeholder parents put grades on a cycle "through a key", so every conversion counted towards the limit of the
   chase, which stopped after six. The status had said `stopped` all along. It was taken for the thrash stop of fault 2, and cost ten minutes of reading rows.

## Against 6c3d375, on 100 peers

```sh
bin/crosswalk-lab week --dir /tmp/week --peers 100 --rows 1000000 --rate 1000 --seconds 60
```

Three runs each of commit `6c3d375` and of the baseline, in turn, with nothing else on the machine. Every row was right in all six. Medians, with ranges:

| | 6c3d375 | baseline |
|---|---|---|
| last registry shows an edit, p99 | 886 ms (828 to 1,036) | 855 ms (808 to 992) |
| the same, p50 | 217 ms (214 to 233) | 235 ms (219 to 243) |
| the same, slowest | 1.5 s (1.2 to 1.7) | 1.6 s (1.5 to 1.8) |
| acknowledgement, p99 | 254 ms (223 to 281) | 198 ms (189 to 221) |
| loading | 48 s (47 to 50) | 50 s (48 to 58) |
| processor time for each derived row, running | 3.6 ms (3.5 to 3.8) | 2.6 ms (2.4 to 2.7) |
| the same, loading | 1.4 ms (1.4 to 1.5) | 1.0 ms (0.9 to 1.2) |
| memory of the 100 peers | 20.7 GiB (20.6 to 20.7) | 19.8 GiB (18.8 to 20.7) |
| disk, for 1.2 million visible rows | 1.19 GiB (1.18 to 1.19) | 1.31 GiB (1.27 to 1.43) |

Latency is the same, and processor time is about 40% higher. The baseline keeps no logs with neighbours, does not work out whether a stuck row may come, and runs no peer
with the optimising compiler.

## The cost of bypassing a slow neighbour, on 60 peers

Three runs each, in turn, of
`week --peers 60 --rows 300000 --rate 1000 --seconds 30` on a quiet 32-core machine, with every row right:

| | c6c38b7 | ea37c3a |
|---|---|---|
| last registry shows an edit, p99 | 1,187 ms (1,080 to 1,194) | 926 ms (920 to 1,064) |
| processor time for each derived row, running | 4.8 ms (4.7 to 4.9) | 4.7 ms (4.6 to 4.8) |
| loading | 27.1 s (27.0 to 28.4) | 20.7 s (20.2 to 22.6) |
| memory | 13.0 GiB (12.9 to 13.1) | 10.3 GiB (10.3 to 10.4) |

## 300 peers and a backlog, near 6c3d375

These are single runs on one 32-core machine, with other work on it.

| options | result |
|---|---|
| `--peers 300 --rows 1000000 --rate 1000 --seconds 60`, on 28 cores | Every row right. Acknowledgement: p99 1.5 s. Last registry: p50 477 ms, p99 2.7 s, slowest 3.4 s. 35 GiB |
| `--peers 300 --rows 1000000 --rate 2500 --seconds 50` | Every row right, but about 2,300 edits a second got through. Acknowledgement: p50 646 ms, p99 30 s. Last registry, from then: p50 2.5 s, p99 9.9 s, slowest 13 s. 38 GiB |
| the same again, with frames gathered for 30 ms and no optimising compiler | No faster, and void: one transaction was never named at two registries. Its rows were not checked |
| `--peers 300 --rows 3000000`, load only | 183 s, or 16,400 visible rows a second. 57 GiB, and 1,435 bytes of disk for each row |
| `--peers 14 --rows 100000 --rate 200 --seconds 30 --laptop-edits 20000` | Every row right. The backlog took 51 s; live edits through its campus: p99 4.9 s, slowest 5.9 s |
