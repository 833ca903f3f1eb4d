# A route can be in the wrong order (open)

**Found by** comparing the manual with that of 0487a0a, which promised more of tracing in three places.

| then | today | test |
|---|---|---|
| Any peer on a route can be asked for premises | A value carries the set of places that it has passed. Where mappings allow two orders of those, `why` guesses, and is certain only of the last peer. The command asks back from there, and gets it right. Keeping the order would change every frame and stored row | `ExplanationsTest.eachMappingOfARouteIsOneThatItsValueHasTaken`, expected to fail |
| `passes_to` names where the mappings carry a transaction | It does, also before anything is sent. The manual says so again | `ExplanationsTest.aReceiptNamesANeighbourThatHasNotBeenSentAnythingYet` |
| `why` gives every value that has reached each cell | That release did not either. Its `Explainer` left out the key's columns, echoes, and values that were stale or outranked by the one that showed. History has the former values | |
