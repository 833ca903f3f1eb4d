# An export that was imported again rounded the grades at their origin

**Found by.** The test run of the clients.

**Symptom.** West added one note to its export and imported it with `--upsert`. North's 71 and 76 both became 70.

**Cause.** Every cell of the file was sent, and so entered at west.

**Fix.** The import reads its rows first, and sends the cells that differ. The API's `upsert` still enters all that it is sent: when it did not, a value could vanish with its twin (see [admission](../admission.md)). The cost is a query for each 1,000 rows, and that an equal cell goes on following its origin. A row under a placeholder that has been filled since the export is not found, and is entered whole.

**Test.** `ImportEchoTest`.
