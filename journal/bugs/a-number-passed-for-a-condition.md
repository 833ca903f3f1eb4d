# A number passed for a condition

**Found by** the test run of clients. `DELETE FROM exam WHERE student = 1 OR 2` deleted every exam.

**Cause.** `Conditions.truth` took an integer for a truth value, as SQLite does.

**Fix.** It is refused, as in PostgreSQL.

**Cost.** `WHERE 1` and `5 IS TRUE` are refused too. Two examples in `queries.txt` had such conditions, and now have booleans.

**Test.** `SqlCommandTest.aNumberIsNoCondition`.
