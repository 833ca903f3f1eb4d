# Two mappings of one exam counted as two rows

**Found by** a tester, and by `shapes` (seed 327). An exam with an optional examiner needs two mappings, and so does one with a mapping for each status.

**How it showed.** A regrade that crossed a new number and a new code was listed as an orphan. A note did not come back with an undone delete after a new number. An accepted delete never got home.

**Cause.** Much that follows a row by its birth is switched off in a table where one insert may give several rows, and any two mappings from one peer counted as that. Likewise two mappings were taken for two parts of a row if they tested different constants, even in a column that names nothing.

**Fix.** Whether two mappings are about one row is decided by keys. `SameRow` assumes that both read one row, follows the keys and `UNIQUE` rules of their other atoms, and asks whether the heads then have one key. Only a constant in such a column tells two parts apart.

**Tests.** `a-regrade-outlasts-a-new-number-that-meets-a-new-code`, `a-note-returns-with-an-undone-delete-after-a-new-number`, `a-delete-gets-home-beside-mappings-for-each-status`.
