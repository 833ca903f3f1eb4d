# The last campus

## The questions that one machine cannot answer

At [the full size](full-size.md) one small campus falls behind for good, and with few rows it does not. On one machine the cores are then full, so a profile mostly shows the crowd.

1. Where does the time go at the full size, when each peer can have a core?
2. Why is the last campus last?
3. What is the highest load when cores are not the limit?

The smallest cluster that answers them has six machines with 8 cores and 50 peers each, which is still a crowd, and a seventh for the load.
