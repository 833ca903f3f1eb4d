# A report divided by zero in rows that it dropped

**Found by.** The test run of the clients.

**Symptom.** Two `WITH` queries with a `CASE` each were enough.

**Cause.** To keep SQLite from merging subqueries into something huge, the longest expressions of all levels were multiplied, whether or not one mentioned the other, and set against the statement's characters, comments included.

**Fix.** `Merging` adds up what each column really mentions, and counts words. A `WITH` query counts with that size at each place that names it. Subqueries that would be huge are still kept apart, and then compute all their rows.

**Test.** `QueryBoundsTest`.
