# A query that repeated a long term filled the heap, or ignored its time limit

**Found by.** The test run of the clients.

**Symptom.** `ORDER BY 1, 1, ...` of a long text, or that text before `IN` and thousands of rows, ended the peer. A `CASE` of 6,000 ranges took minutes.

**Cause.** Terms were counted where they were written, and not where the translation repeated them. Only constants looked at the deadline. A `CASE` printed itself once for each branch.

**Fix.** `Budget` counts a term whenever its text is taken, and looks at the deadline then. So that large honest queries stay within it, a chain of `OR` is joined once, the constant rows of a list share one `IN`, and a `CASE` is printed once. As in PostgreSQL, `GROUP BY a OR b` no longer covers the start of `a OR b OR c`.

**Test.** `QueryBoundsTest`.
