# A parent lifted all its holds in one trial

**Found by** following a lead of the test run of large loads. 600,000 exams were held for one missing course. When it came, their campus had them all in its heap at once, for 36 s.

**Invariant.** What a peer has in its heap at once does not grow with what it has to show.

**Cause.** A trial took up every dispute that its change touched.

**Fix.** Past 20,000 rows it postpones those that it touches only by a parent's coming or going. They stand as they are, which breaks no constraint, and are tried in further steps of the same turn, or after a restart.
Any other tie, such as a shared row, still brings a dispute in at once.

**Cost.** A reader can see the course while some of its exams are still held.

**Test.** `LargeStepsTest.aParentLiftsVeryManyHoldsInSeveralStepsOfWholeSheets`.
