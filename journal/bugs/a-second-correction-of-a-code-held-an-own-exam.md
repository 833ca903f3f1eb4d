# A second correction of a code held an own exam

**Found by** a test run of the clients.

**How it showed.** South numbered north's course, corrected its code, entered an exam in it, and corrected the code again. It then held its own exam as `unique`, and the correction as `not_null`.

**Cause.** The echo of south's exam states the course under the placeholder that the corrected code names. That was the latest existence, so the second correction was logged there, and took away the code that this spelling rests on.

**Fix.** An update is logged where the existence with the shortest route is spelt, and an echo has come further (`Draft.isBetterHome`).

**Test.** `3-a-code-is-corrected-twice-above-an-own-exam`.
