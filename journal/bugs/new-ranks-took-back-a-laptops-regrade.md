# New ranks took back a laptop's regrade

**Found by** a test that was written for [another bug](a-lost-disk-refused-a-laptops-accepted-exams.md). By new ranks a student had never met a laptop's filter, and the laptop's regrade of her exam left the campus.

**Cause.** The laptop's copy was taken back for all time, and its correction with it. A home kept such corrections only if a mapping was dropped.

**Fix.** It keeps them after each edition that reads the past anew: ranks, distrust and defaults.

**Test.** `AcceptedEditsTest.notNewRanks`.
