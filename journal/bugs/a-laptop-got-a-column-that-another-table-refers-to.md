# A laptop got a column that another table refers to

**Found by** a tester who had not written the code. `read student(name)` also sent the national id.

**Cause.** `laptop` added the columns that any table refers to, also one that does not go.

**Fix.** Only tables that go count. A laptop that was made earlier keeps its mappings, so take the column out of them and `apply --drop-rows`.

**Test.** `OtherSchemasOfLaptopsTest.itGetsNoColumnBecauseATableThatItLacksRefersToThat`.
