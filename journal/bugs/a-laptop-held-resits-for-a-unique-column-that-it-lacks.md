# A laptop held resits for a UNIQUE column that it lacks

**Found by** a tester who had not written the code. Two attempts at one exam clashed on the laptop.

**Cause.** It showed the column's default in both.

**Fix.** It leaves such a rule to its campus, like a `CHECK` (`UnsentColumns`), row by row. At first it did so for the whole table, and a tester found that it then took a duplicate of a row that it has whole.

**Test.** `OtherSchemasOfLaptopsTest.soIsAUniqueRule`.
