# Three things that worked at d496f29, and that the fixes of the shell and the import broke

**Found by.** The second test run of the clients, by running each script on both builds.

| symptom | cause | fix | test |
|---|---|---|---|
| A transaction that counted a busy table, and read and deleted a row of another, was never committed. | The second run, which guards against a lost update, compared every answer. | It compares only the answers of edits and of queries that name an edited table. No other can hide a lost update. | `ConcurrentShellsTest.norIsANewRowInATableThatWasOnlyCounted` |
| 1,000 deletes with 30 children each took over 45 s, against 12. | The query for each one's children carried all the children that earlier ones had deleted. | The shell leaves those out of the answer itself, and sends only the pending rows that may match. It does not compare alone, because fitting a number to another type can round. | `LongScriptsTest` |
| An upsert of 70 MB whose rows all refer to its last line was refused. | A batch went on to the line that it refers to, although that row was in the table. | An upsert tries its batch as it is, and goes on only if a parent is missing. That costs one refused commit. | `ImportChecksTest.anUpsertKeepsToItsBatchesWhereThoseRowsAreThere` |
