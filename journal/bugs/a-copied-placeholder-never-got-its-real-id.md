# A copied placeholder never got its real id

**Found by** a tester who had not written the code.

**How it showed.** It stood in a column without a foreign key.

**Cause.** An edit took any placeholder, and skipped one that stood for a plain cell.

**Fix.** Both are refused as `would_not_show`.

**Test.** `scenarios/3-a-placeholder-is-not-typed-where-it-could-never-get-a-value.scenario`
