# Five forms of query were answered wrongly

**Found by.** The test run of SQL and files, against PostgreSQL.

**Symptom.** A sorted join of a `UNION ALL` with `VALUES` lost rows. So did any table with pending rows. `DISTINCT` was lost in a recursive part and under `EXISTS`, `ORDER BY (2)` did not sort, and a window in a list after `IN` ran over the list.

**Cause.** The translation passed on what SQLite reads otherwise. The first fits a fault of SQLite: it runs a list of constant rows as one coroutine, which both halves of the merged union then draw from.

**Fix.** A list is a materialised `WITH`. `EXISTS` with an `OFFSET` gets one more level, parentheses round a sort key are looked through, and a list of computed rows becomes comparisons. `DISTINCT` in a recursive part is refused, since SQLite has no rounds. So is a text as a sort key, which did not sort.

**Test.** `queries.txt`.
