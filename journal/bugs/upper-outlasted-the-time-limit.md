# One call of upper outlasted the time limit

**Found by.** The test run of the clients.

**Symptom.** `upper` of millions of `ß` ran for minutes.

**Cause.** Java copies its whole result for each letter that becomes several.

**Fix.** Queries change the case in pieces of 2,000 characters, and look at the deadline between them. Pieces end after a space where there is one, since the form of `Σ` depends on its word. Mappings still take a text whole.

**Test.** `QueryBoundsTest`.
