# Where the time goes with ids, outages and backlogs

## The questions, written before the runs

One machine with 32 cores is full at the plain peak, so every harder week collapses there, and a profile shows only the queue for a core.

1. With cores to spare, where does the surrogate week's time go on 300 peers, and what are its turns of up to 52 s? Twenty-four peers do not show them.
2. After the changes, which of the musts hold with 50 million rows, and where are the new limits?

The smallest cluster for the first has five machines with 8 cores and 60 peers each, and a sixth for the driver.

A further question came after the first cures: where do the surrogate week, a frozen third and 5% offline spend their time now? A third needs six machines.
