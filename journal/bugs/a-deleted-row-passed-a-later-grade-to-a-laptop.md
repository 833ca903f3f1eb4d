# A row that had left passed grades on to a limited laptop

**Found by** `crosswalk-lab rights`, seeds 30327 and 41083.

**How it showed.** A campus deleted its copy of an exam, and the student then left the faculty. A later grade of that exam was sent to the faculty's laptop, though it never showed there. So was an earlier one that an undo uncovered.

**Cause.** A row that has left goes on passing corrections along the matches of its last moment, since that may be their way home.

**Fix.** A limited laptop has one neighbour, so no way leads through it. Such a row tells it nothing, unless it is the laptop's own (`Claimant`). Keeping back only what came after the delete mended the first seed alone.
The judge no longer excuses values that the campus has never shown.

**Test.** Those seeds in `SemesterTest`.
