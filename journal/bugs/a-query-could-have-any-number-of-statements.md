# A query could have any number of statements

**Found by** the test run of guards. Two bodies of 64 MiB, made of one-letter statements, took a peer with almost no data to 2.2 GiB.

**Cause.** Only the body's bytes had a limit, and each statement of four bytes became a string of some fifty.

**Fix.** A query may have 100,000 statements. The next one is a 413, while the body is still being parsed.

**Cost.** A client that sent more in one query has to split it.

**Test.** `QueryLimitTest`.
