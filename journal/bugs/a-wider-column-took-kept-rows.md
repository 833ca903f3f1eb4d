# A wider column took kept rows

**Found by** a tester, on real peers.

**How it showed.** A further decimal place, the end of a distrust or a new `UNIQUE` rule at the source of kept rows changed or deleted them. The same took a correction from its home.

**Cause.** The peer above sent its past again, and only a drop, a new default in a key or its own new trust marked such a wave.

**Fix.** A wave is marked whenever its speakers run from before the editions that are new (`Concern.rewritesThePast`). That replaces the list of kinds. See [frozen rows](../frozen-rows.md).

**Test.** `RewrittenPastTest`.

A source that has lost its disk has nothing to freeze. So `apply` now refuses a new type or rule above kept rows while their source is not ready (`KeptSourcesTest`). It asks for no copy there, since such a change seldom alters a row.
