# Who writes a crowd's bytes

**Question for a machine of its own.** Which threads and files make the 300 to 540 MB/s of grading week, and behind what do the syncs wait in the first run after a load?
