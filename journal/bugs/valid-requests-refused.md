# Valid requests were refused, or got no answer

**Found by.** The test run of the API.

**Symptom.** A pipeline of over 128 requests was cut. One transaction of the largest size made every other edit a 503. Broken UTF-32 was a 500, and ids were measured and compared wrongly outside the basic plane.

**Cause.** The HTTP codec has a limit of its own on a pipeline's depth. All commits shared one allowance, which one could use up.

**Fix.** The limit is above what one read can bring. Small commits have their own allowance. An id is counted in code points, and half a surrogate pair is refused.

**Test.** `ServerTest`, `RequestsTest` and `ReceiptsTest`.
