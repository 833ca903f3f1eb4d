# Clients of HTTP/1.0 were sent chunks

**Found by.** The test run of the API.

**Symptom.** Their exports and streams had chunk sizes in them.

**Cause.** Every stream was chunked.

**Fix.** They get the bare body. An export has its length then, so that a cut shows.

**Test.** `ServerTest`.
