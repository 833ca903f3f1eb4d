# A client without a token blocked large requests

**Found by** the test run of guards. Two idle connections announced 64 MiB each for `GET /v1/revocations`, and every import then got a 503.

**Invariant.** A client with no token takes nothing that others need.

**Cause.** Room for a body was taken from the server's budget for every admitted route, also for those that need no token.

**Fix.** Those routes take no body, so one of over 64 KiB, announced or chunked, is a 413. It costs nothing.

**Test.** `ServerTest.aRequestThatNeedsNoTokenTakesNothingOfThatBudget`.
