# The shell ran comments, and garbled letters

**Found by.** The test run of SQL and files.

**Symptom.** Statements in a comment of several lines were committed. Without a UTF-8 locale, names were stored with U+FFFD.

**Cause.** The lexer had no token for an open comment, so the input seemed complete at its first semicolon. The check of the locale covered only arguments.

**Fix.** An open comment is a token, and comments nest as in PostgreSQL. The prompt has the same check as arguments. Of the same kind: after a failed statement, the rest of a pasted transaction was committed without it. Such a transaction can now only be rolled back.

**Test.** `ShellTransactionsTest`, and `queries.txt`.
