# The first seconds of a peak

## The questions for separate machines
1. Does the dry run help on machines of 8 cores with 100 peers each, and do those still serve again within 90 s?
2. Do the figures hold with 40 ms between the machines?
