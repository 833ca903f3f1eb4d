# A sum of decimals over a window timed out

**Found by.** The test run of the clients.

**Symptom.** `avg(mark) OVER ()` failed on 30,000 rows.

**Cause.** Each row's frame was gathered as a text, because the driver crashes on a window function whose first frame is empty.

**Fix.** A frame that contains its own row is never empty, and now has a running sum. Other frames, and those with a `FILTER`, are gathered as before and can still reach the time limit.

**Test.** `QueryBoundsTest`.
