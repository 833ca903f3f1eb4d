# New values took rows back without an option

**Found by** a tester who had not written the code.

**How it showed.** A new `DEFAULT` in a key took all corrections. A new formula for a course's code orphaned its filled id. A wider type changed what a division selects.

**Cause.** `apply` compared only the texts of mappings, and only their primary keys.

**Fix.** `NewValues` follows such values to keys, names and filters. With `--drop-rows`, a new default leaves corrections at home. See [the decision](../changes-that-take-nothing.md).

**Test.** Four in `RemovalsTest`.
