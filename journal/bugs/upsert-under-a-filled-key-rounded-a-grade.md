# An export that was imported after a fill entered whole rows

**Found by.** The fixer of the clients, by reading.

**Symptom.** A row was exported under a placeholder key, which was then filled in. `import --upsert` of that file with one new note rounded the row's points at their origin from 76 to 70.

**Cause.** The import leaves out the cells that the peer shows already, and looked for them with a query. That finds no row under the old placeholder, while the commit does.

**Fix.** Such a row is looked up with `/v1/why`, which now follows the fill.

**Cost.** One request for each row whose key has a placeholder that the table does not show.

**Test.** `ImportEchoTest`.
