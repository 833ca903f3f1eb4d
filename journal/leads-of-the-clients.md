# The leads that the test runs of SQL and the API left

Those that became bugs have their pages. The others were played on real peers at 6bd11ff6, once each.

| lead | result |
|---|---|
| A fill is unseen by later statements | [A bug](bugs/statements-blind-to-actions.md) |
| `SET id = id + 1` is refused | It still is. PostgreSQL checks a key row by row too. The manual now says so |
| A `CASE` on `IN`, or on a subquery's test, gives its `ELSE` for a placeholder | It does. The contract has a placeholder equal only itself, so the test is false. The manual now says so |
| An expression over several cells that is corrected, or on a cycle | [Bugs](bugs/computed-value-answers-for-one-input.md) |
| An import whose peer is killed and returns | It went on, and ended with 0 |
| An export from a frozen peer | [A bug](bugs/commands-waited-for-a-frozen-answer.md) |
| U+FFFF; a column named like a formula | [A bug](bugs/import-misreads.md); the columns `=x` and `-y` go out and come in |
| Broken UTF-32, odd ids, HTTP/1.0 | [Bugs](bugs/valid-requests-refused.md), and [another](bugs/chunks-went-to-old-clients.md) |
| Unread answers | [A bug](bugs/unread-answers-had-no-bound.md) |
| Eight updates of 60 MiB on a cycle | At rest 21 s later, with the right value. But the last five were refused: [an open bug](bugs/a-row-with-a-long-history-cannot-be-deleted.md) |
| A repeated id after `GENERATED ALWAYS` | [A bug](bugs/repeat-was-refused-for-a-generated-id.md) |
| The undo of a key change after another, or after an update | Refused, naming the later edit, for own and derived rows |
| `arrived` for undos and cascades on cycles | [Bugs](bugs/receipts-that-were-untrue.md), and [an open one](bugs/arrived-vouches-for-a-row-that-has-gone.md) |
| Paging `/v1/held` while holds come and go | In three passes over 600 holds, none came twice, and none that stood was missed |
| The edge of the stream's retention | Resuming gave every change up to 350,000 back, and a 410 at 400,000 |

Not played: an import or export on a full disk, and the API's orphans, HTTPS and power cuts.
