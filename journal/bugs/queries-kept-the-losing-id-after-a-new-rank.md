# Queries kept the losing id after a new rank

**Found by** a tester who had not written the code, in a change that was not yet released.

**How it showed.** A new rank let another fill of an id win. Queries went on showing the old id, and after a regrade the exam twice.

**Cause.** The copy for SQL stays if each row reads the same under both editions. The old reading took its bindings from the new edition. It also came after the holds had been tried again, so a row that left with those was in no step.

**Fix.** `FormerViews` gives its `Visibility` the old plan, and is asked while the old holds stand.

**Test.** `OpenChangesTest.aNewRankThatLetsAnotherFillWinBeginsANewSeriesOfSteps`, and seed 43807 of `rights` in `JudgesTest`.
