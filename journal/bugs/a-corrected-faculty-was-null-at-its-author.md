# A corrected faculty was NULL at its author

**Found by** a tester who had not written the code.

**How it showed.** The student's only exam had been replaced by another.

**Cause.** An echo was never sent to a gathered row, although the row that had the correction was gone.

**Fix.** `News.needsCopy` sends it if it has come by way of a parent.

**Test.** `scenarios/4-a-corrected-faculty-returns-to-its-author-with-the-next-exam.scenario`
