# Retired keepers left a log on one disk

**Found by** a tester who had not written the code.

**How it showed.** With both keepers retired, `on_one_disk` stayed 0, later neighbours never got the old log, and one lost disk took it. With one retired, no second copy was made.

**Cause.** One heir was sent the log, often the other keeper. Logs that are passed on were forgotten.

**Fix.** All copies of the older log are made again. See [the decision](../copies-made-again.md).

**Test.** `CopiesTest`, and two in `KeepersTest`.
