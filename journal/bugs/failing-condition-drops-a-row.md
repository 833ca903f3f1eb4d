# A row whose condition could not be computed was dropped in silence

**Found by** the test run of SQL and expressions.

**How it showed.** With `CAST(grade AS DECIMAL) >= 5.5`, a sheet with the grade '7,5' arrived without that exam, and nothing was held.

**Cause.** `Program` took an exception in a condition for false.

**Fix.** If a condition fails and no other rejects the row, the rule gives only a failed existence, which holds the transaction as `type`. The row may be one that the mapping does not select, so each key column
that is no constant gets a loose placeholder. `Distinctions` now tells a value for which an expression fails from one for which it gives NULL.

**What failed.** A placeholder in a constant key column made the receiver refuse the frame.

**Cost.** The hold does not name the row.

**Tests.** `mapping-with-a-condition-that-fails`, `ExpressionSeedsTest`.
