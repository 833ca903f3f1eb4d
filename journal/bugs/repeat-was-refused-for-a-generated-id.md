# A repeat was refused after its column had become GENERATED ALWAYS

**Found by.** The test run of the API, from the code.

**Symptom.** The client was told 409 of a transaction that was committed.

**Cause.** The edit was refused while it was read, before the request's id was looked up.

**Fix.** That refusal waits for the look-up. A repeat that names a column which has since been dropped is still a 400.

**Test.** `RepeatedRequestTest`.
