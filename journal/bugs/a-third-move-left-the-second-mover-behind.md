# A third move left the second mover behind

**Found by** a generator of moves on four keys. It needs no outage, and 518cc288 got it right.

**How it showed.** A host gave an exam to another student, and then moved it to another course. A second host moved it back to its first course. The first host kept the second course for good, and home named a stopped mapping.

**Cause.** Home stores the exam under its first key. A correction that gives one part of that key again was left out of the row that it shows, so the copies did not rest on it. The first host's earlier move then seemed later than the key, and moved the exam again.

**Fix.** Such a part stays a correction in the row that shows (`CorrectedKey.speak`), as it did for a reference.

**Test.** `4-a-third-campus-takes-back-the-second-of-two-moves`.
