# An echo kept a locally derived row at its origin

**Found by** the test run of ordinary use, and by an independent record of ten peers in nine runs of nine.

**Seen.** A mapping within one peer made a notice of each wish, and notices went round a ring. After the wish was deleted, its notice stayed beside
later transactions' rows for a lap of the ring, or for as long as a peer on it was frozen.

**Cause.** What a neighbour has made of an own value lingers until the own transaction is complete, so that it does not vanish before its replacement is back.
Markers cut the echoes of entered rows at once. Nothing did that for rows that a local mapping had derived.

**Fix.** A derivation does not linger if it rests on one in the same cell that the same end stops at once (`Row.awaitsReturn`). Nothing waits longer.
Never lingering at all was tried, and gives back the flicker that lingering is there for. Letting local derivations linger too broke seed 420000062.

**Test.** `scenarios/4-an-echo-goes-with-a-locally-derived-row.scenario`: a delete, a NULL and a filter that closes.
