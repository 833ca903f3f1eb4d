# A peer that was put back was sent what came and went meanwhile

**Found by** reading. The rows never showed, but were on its disk.

**Cause.** Its mappings ran through its retirement, since a break would take the old values from under its holds.

**Fix.** For that time they count as kept, as with `--keep-rows`.

**Test.** `RemovedByAnEditionTest.itIsSentNothingThatCameAndWentWhileItWasRetired` and `itKeepsItsCorrectionsAndTheGradeUnderAHeldRegrade`.
