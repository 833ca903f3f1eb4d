# Jobs that cost more the longer they wait

## The problem
At fcadc80c, grading week with 50 million rows was void on one machine and on the rig, with different seeds. On one machine the transactions under way grew from the first minute, while a sixth of the cores idled.
One campus of middling size used a whole core. It had 347 jobs after four minutes, and 610 ten minutes after the load had ended. The origins that reach it stopped answering. No run with 2 million rows had shown this.

A job runs each reader of a slot from its own tau to the present. So it costs as much as has happened to those rows since it began, and a peer that has fallen behind falls further.
abc64400 had made that worse, to mend a [split transaction](third-outage-week.md): a new message, too, ran its speakers from the tau of the oldest job that wanted them, and looked through all jobs to find it. Six of fourteen samples were in that search.

## Options

| option | result |
|---|---|
| Take abc64400 back | Not tried. The wrong read would return |
| Give jobs more slices of a turn | Not built. The thread was already full |
| Merge the jobs of one slot | Not built. Each has its own wave and its own debt |
| One table of when each speaker last ran | Not built. A short run would overwrite the record of a long one |
| **A run tells every job that waits for its speaker, and those skip it** | Below |

The last takes work away and adds no rule: such a run had always done the other jobs' work, and its changes were already sent in their waves. What a job was told is in the heap only, since forgetting it costs nothing but time.

## Results
- `CrossingEditsTest`, with 40 edits at once that each wake 200 rows: 321 reads for each edit, against 17,994. With 4 edits it is 386, against 1,331.
- The stuck campus alone was restarted with the change, on its own data. Its 610 jobs were gone in 31 s.

I had first suspected the driver, which also used a whole core, and then the new allowance in `Pacing`. The stacks and a count of the heap's objects showed otherwise.
