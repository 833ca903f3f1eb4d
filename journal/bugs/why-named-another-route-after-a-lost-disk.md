# `why` named another route after a lost disk

**Found by** `serial --edits 60 --changes 6 --then LOST_DISK`, seeds 2362, 3708 and 3985.

**Cause.** A value had come by two routes of one length. Copies of one event lie in the order of their arrival, `why` told the first that it met, and a recovery gets them in another order. Both routes were true.

**Fix.** Of two copies that have come equally far, the names of the mappings decide. Of two events with one tau, their sources do. The first alone cured two of the seeds.

**Test.** `RoutesAfterALostDiskTest`.
