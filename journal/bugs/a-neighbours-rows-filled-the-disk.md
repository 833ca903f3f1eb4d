# Open: a neighbour's rows fill the disk

**Found by** the simulator's full disks.

**How it shows.** The peer refuses its own clients' edits to keep some room, and lets its neighbours use that up. It then fails, answers only queries, and cannot start. Nothing is lost.

**Tried.** It closed its links at half of that room. On a real disk it then stayed `ready`, answered `why`, and caught up once there was room. But `DisksTest` rightly wants a small edit to arrive while 1 MiB is free, and failed. A lower mark is no cure: the room is measured once a second, and one flush of the store takes 16 MiB. The change was taken back.

**What a cure needs.** The store would have to set aside the room for a message, its flush and its copy for SQL before it takes that message.

**Test.** `OpenLimitsTest`, expected to fail.
