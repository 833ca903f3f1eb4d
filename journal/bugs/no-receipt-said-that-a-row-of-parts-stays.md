# No receipt said that a row stays whose parts were all deleted

**Found by.** The fixer of the clients.

**Symptom.** South keeps a student as a name row and a city row, and deletes both. North accepts its deletes, but keeps the student, and `arrived` did not mention north.

**Cause.** Deleting a part never deletes the whole, which is meant. But a receipt knew only of values that lose or are held.

**Wrong guess.** That the delete reaches north as erased cells, so that north's receipt could say it. That was built, and found nothing: the delete never leaves south.

**Fix.** The deleter's receipt names the origins of the rows that it has deleted, and `arrived` says of each that the transaction does not reach that it keeps its rows. That covers origins which accept no deletes too. It is no failure, so the exit code stays 0.

**Cost.** An origin's receipt passes over its transaction's rows once more.

**Test.** `ReceiptsOfDeletesTest`.
