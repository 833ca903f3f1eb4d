# When all exams of a course are held

## The problem

Each held exam would bring the course, so each hold's footprint *wrote* the course, and each new exam made it appear for a moment. All holds were one group, and were tried again with every arrival.

## The rule

- A hold only *reads* a row to which it adds a match. Who needs that row finds its holds through the fault, when there is one.
- New matches disturb standing holds at the end of a trial, and only if they then show, or no longer do.
- If the course itself is at fault, the culprit is sought among the trial's own matches, when those are all that show.

`crosswalk-lab flat -n 100000 all_held`, for one transaction at all peers together:

| | gets | scans | puts | bytes written |
|---|---|---|---|---|
| hold no. 1,000 | 24.8 | 5.0 | 70.0 | 3,673 |
| hold no. 100,000 | 27.3 | 5.9 | 71.3 | 3,940 |

## What failed

| try | result |
|---|---|
| Keeping all the reads of the course | No gain: a row that comes and goes reads its children, and each exam is one |
| Disturbing once for each match | 224,441 reads for 400 corrections, against 3,557 for 100. It is now once for each row |
| Putting off the ends of matches too | Under `strict_order` the correction is held untried, so the first hold was never tried again (seeds 350041 and 351362) |
| Putting off the matches of a follower | It is held untried too, and may bring the course that its leader lacks (seed 372999) |
| No footprint for a hold that is only behind another | Right until that other is lifted as needless, and it is the first itself (seed 361717) |

The last three passed every scenario, `serial` and `faults`. Only `simulate` found them, in five seeds of 8,500.

## Still not flat

The course's first exam that shows has all its holds tried again, a step's worth at a time. If the course itself is at fault, so has each delete of one of its exams.
