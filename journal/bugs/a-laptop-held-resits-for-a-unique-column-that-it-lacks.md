# A laptop held resits for a UNIQUE column that it lacks

**Found by** a tester who had not written the code. Two attempts at one exam clashed on the laptop.

**Cause.** It showed the column's default in both.

**Fix.** It leaves such a rule to its campus, like a `CHECK` (`UnsentColumns`).

**Test.** `OtherSchemasOfLaptopsTest.soIsAUniqueRule`.
