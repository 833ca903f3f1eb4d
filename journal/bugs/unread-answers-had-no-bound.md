# Unread answers had no bound

**Found by.** The test run of the API.

**Symptom.** Fifty clients that did not read their 50 MB took about 2 GB outside the heap, and later answers were cut off after their 200.

**Cause.** Only the bodies of requests were counted.

**Fix.** Large answers to reads share 256 MiB until they have left. Past that a read is a 503.

**Test.** `ServerTest`.
