# A dropped mapping was joined row with row with another table

**Found by** a tester who had not written the code.

**How it showed.** `--drop-rows` of a join over 200,000 rows, with a new mapping into one of its tables, stuck the source.

**Cause.** The new text takes over the time of the old as far as both select the same, and got both bodies for that. Without a common table that is their product, which also sent deleted rows. With a common table, 200,000 rows took 111 s and ended. The first network was not kept, so this cause is inferred.

**Fix.** Such bodies are joined by the keys of the rows that they give. If they cannot be, nothing is taken over.

**Test.** `RemovedByAnEditionTest.aMappingFromAnotherTableTakesOverOnlyThePastOfRowsThatBothGive`.
