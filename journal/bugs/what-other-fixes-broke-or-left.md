# What the fixes of clients, sending and bundles broke or left

The test runs of those fixes **found** these on real peers. None loses data but the last. The causes are as read, no cure has been tried, and none has a test yet.

| what happens | cause |
|---|---|
| A script counts one table, deletes from another, and is refused because somebody inserts into the first | `Transaction.isSteady` forces a second run, which compares every answer although no expectation has failed |
| A thousand deletes by key, with 30 children each, take over a minute in one transaction. They took 13 s | `Actions.follow` sends all pending children again after each statement |
| An upsert of 70 MB whose rows refer to a later line is refused, whatever `--batch` says | The batch is stretched to that line, past the limit of a request |
| A regrade of 4,500 exams shows after 15 s, with 6.4 MB sent. It took 7 s and 2.4 MB | Probably the ends now go ahead of their replacements, so the neighbour looks for other sources of each parent |
| `up` still starts a twin of a laptop that an earlier release gave its bundle | Only this release marks a peer as bundled |

One more is mended. A row `IN` list of 1,100 rows failed if one value was no constant, since it became a flat chain of `OR`, and SQLite allows a depth of 1,000. It is a balanced tree now (`QueryTest.aLongListOfRowsMayHaveAVariableInIt`).
