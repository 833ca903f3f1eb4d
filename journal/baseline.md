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
