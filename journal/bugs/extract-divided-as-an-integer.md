# `EXTRACT` divided as an integer, and a cast to `CHAR` kept all

**Found by** the test run of the clients, against PostgreSQL.

**Symptom.** `ceil(EXTRACT(MONTH FROM d) / 3)` put January in quarter 0. `CAST('B+' AS CHAR)` gave both letters.

**Cause.** Both kinds had been mended in one place only: for [`round`](round-of-an-integer-divided-as-one.md), and for [schemas and mappings](sizes-of-char-and-timestamp.md).

**Fix.** `EXTRACT` gives a decimal, and a query refuses `CHAR` without a length.

**Cost.** A query that relied on the integer division needs `year()`, `month()` or `day()`, which PostgreSQL does not have and which stay integers.

**Test.** `queries.txt`.
