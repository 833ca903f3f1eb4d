# The time after a short outage

**Problem.** A third of 300 peers is frozen from second 30 to 50 of grading week. All should show within 10 s of their return.

## At 5,000 edits a second
One run of add9c172, on 32 quiet cores. The load alone kept 85% of them busy. After the return all were busy for 25 s, in which a fifth of the load was acknowledged, and the rest then gained about 1,000 edits a second. The p99 until acknowledged was 70 s.
Next to nothing gets to its last registry during the freeze, so much of 20 s of work is left for the 15% that are spare. That alone takes about a minute: these cores cannot meet 10 s at this rate. The run also met [a stall of three minutes](bugs/a-repeated-name-sends-a-course-round-its-ring.md).

Ten peers were sampled for the 40 s after the return:

| share of their processor time in Java threads | |
|---|---|
| storing changes and running speakers | 36% |
| taking, storing, passing on and judging notices | about 25% |
| of that, `Completeness.absence` | 7% |

So the earlier lead, work that grows with the number of waiting transactions, was not borne out in this run.

## At 2,500 edits a second
Alternately, on 32 cores that ran nothing else, with 300,000 rows, 75 s of load and seed 8104. The change is that [a short backlog goes at once](bugs/a-short-backlog-is-paced.md). No row differed in any run.

| seconds | before | with it |
|---|---|---|
| p99 until acknowledged | 30.1, 28.0, 28.8 | 25.6, 27.0, 28.2 |
| p99 until shown everywhere, from when due | 31.6, 29.7, 30.4 | 28.1, 29.4, 30.2 |
| the slowest edit, after the return | 20, 17, 17 | 12, 13, 15 |

**All six are void**, since the last line is over 10. One pair on a machine that other work filled went the other way: 35 s before, and 55 s with the change. The second of those was frozen while its code was still cold, but pacing may well be better when the cores are far too few.

A peer that has restarted still gets its backlog paced. The run in which another third is killed was not repeated.
