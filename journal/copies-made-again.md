# Copies of a log are made again beside the new ones

**Problem.** Keepers change from turn to turn, and a peer remembers only up to where its log has had two copies. When a keeper went, one heir got the log, which restores two copies only by luck.

| option | |
|---|---|
| Record which keeper has which entry | Exact, but one more write for each commit and keeper |
| Lower the mark of two copies | Every new seal would wait for the whole old log |
| A second stream of deposits, with its own confirmations | Chosen (`Recopying`) |

The first two were not built. After a retirement, a revocation or a parting, the older log goes to two keepers, and each log that is passed on to one. A sole neighbour is asked to pass it on.
After one loss every older entry still has a copy. After a second, before the first is made good, `on_one_disk` counts the whole log until one keeper has confirmed it. So it may be too high, and is never too low. `CopiesTest` compares it with the disks.

**Cost.** Retiring any neighbour sends the log twice, where it was once, even if that neighbour had kept nothing. Its time was not measured.

## The 1,080 differences after a lost disk

A run of `week --lose-disk` had ended with [so many](third-repair.md#the-largest-campus), all those listed in the catalogue. Its data is gone, but the number fits one cause. The driver revised each of 50 entries nine or ten times while the campus recovered, and retried
those in any order. So about 45 entries should end on an older edition, each at 12 peers, and each wrong row counts twice: 1,080. Since the driver keeps their order, two runs with 2.1 million rows have had no difference.
