# A waiting query read the empty tables of a recovering peer

**Found by.** The second test run of the clients.

**Symptom.** It was answered with 200 and no rows.

**Cause.** Readiness was checked when the request came, and the worker took whichever instance there was when its turn came.

**Fix.** Each use of the instance checks that very instance.

**Test.** `ReadinessTest`.
