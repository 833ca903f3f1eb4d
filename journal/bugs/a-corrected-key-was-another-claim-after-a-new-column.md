# A corrected key was another claim after a new column

**Found by** `RandomChangesTest`, before any release.

**How it showed.** A stored row differed from the sequential run by an empty cell. No reader saw it.

**Cause.** The support under a corrected key was as wide as its table was at the time.

**Fix.** It is as wide as the stored claim and its own cells need (`CorrectedKey.asWideAs`).

**Test.** `RandomChangesTest.columnsWithDefaultsAreAddedUnderLoad`, seed 4.
