# A rounded integer was divided as an integer

**Found by.** The test run of the clients.

**Symptom.** `round(points, 1) / 2` gave 7 for 15 points, where PostgreSQL gives 7.5.

**Cause.** `round` kept the type of its argument.

**Fix.** In a query it makes a decimal of an integer. In mappings and `CHECK`s it stays as it was, since stored rows depend on it.

**Test.** `QueryTest`.
