# An update to a placeholder was acknowledged and dropped

**Found by** a tester who had not written the code.

**How it showed.** The row kept its old value.

**Cause.** An edit took any placeholder, and skipped one that stood for a plain cell.

**Fix.** Both are refused as `would_not_show`.

**Test.** `scenarios/3-a-placeholder-is-not-typed-where-it-could-never-get-a-value.scenario`
