# A resit took its exam's move home

**Found by** `shapes` (seed 1341).

**How it showed.** Home gave an exam with a resit to another course. The host lost the resit.

**Cause.** The host's resit has the course in its name, as an update. That had been made in the exam and not in the resit, so it counted as a choice of another exam and went home as a new key. Home's resit left its exam, the host's ended, and so on until they were withheld.

**Fix.** An update that the target itself has made chooses nothing anew there (`Destination.isTheTargetsUpdate`).

**Test.** `a-resit-follows-an-exam-that-its-home-moves`.
