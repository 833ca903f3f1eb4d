# A mapping back renamed invented ids, and `apply` said nothing

**Found by.** The test run of an operator's year.

**Symptom.** South had filled in a person's id and entered a phone number. A new mapping took corrected names back to north. `apply` ended with 0, the person had a new placeholder and no phone, and south's own fee was held.

**Cause.** An id that no `UNIQUE` rule names is named otherwise on a cycle. The check for renamed ids compiled only the sources of the mappings that had changed, and this id is invented by another.

**Wrong turn.** Compiling every source that invents a key downstream of the change took 106 s on the 300 peers of grading week, on a crowded machine. Leaving out the keys with a `UNIQUE` name still took 96 s: each source's plan works out the whole network's cycles again.

**Fix.** `Namings` needs only the mappings' heads, and no plan. It now takes those of the whole network, once. `apply` then refuses, as for any renaming. The change itself still cannot be made without the loss.

**Test.** `ChangeTest.aMappingThatClosesOrOpensACycleRenamesTheIdsOnIt`.
