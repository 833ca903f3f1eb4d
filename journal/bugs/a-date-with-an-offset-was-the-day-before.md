# A date with an offset was the day before

**Found by** the test run of clients. `CAST('2001-03-04T00:00:00+01:00' AS DATE)` gave 3 March.

**Cause.** `Cast` moved the time to UTC before it dropped the time of day.

**Fix.** A text is cast to the day that is written, as in PostgreSQL.

**Cost.** Mappings share the cast, so they too derive another day from such a text than before.

**Test.** The casts to `DATE` in `ExpressionTest`.
