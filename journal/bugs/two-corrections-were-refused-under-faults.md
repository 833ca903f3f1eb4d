# Two valid corrections were refused under faults (not reproduced)

**Found by** a separate checker's record of six campuses on a ring with a chord, and a laptop, with kills, pauses and cuts. In one seed of ten, two corrections got a 409.

**Cause.** Not known: that record is gone, and the refusals' codes were not noted.

**Test.** `RegradesUnderFaultsTest` plays that network and those faults, and fails on any refusal.
