# An upgrade could not take back a corrected key

**Found by** `crosswalk-lab upgrade` from 518cc288, as `STALE`, before any release.

**How it showed.** After the upgrade a campus held its own enrolment, or a host's new number, and exams were missing. A recovery from the same logs was right.

**Cause.** A receiver had begun to store a returned key otherwise than it was sent (`CorrectedKey.asLanded`). It read retractions so too, and those missed what the old release had stored.

**Fix.** A retraction first looks for the claim as it was sent (`Inputs.asStored`).

**Test.** `UpgradePointTest.aCorrectedKeyOfFormat17CanBeTakenBack`.
