# Without `.applied`, a start put a draft into force

**Found by.** The test run of the operator's tools.

**Symptom.** The file was deleted while a retirement was being previewed. Restarting one peer, or making a laptop or a bundle, retired that peer at all that ran.

**Cause.** Only `apply` told a lost record from a network that has never run.

**Fix.** `Applied` itself refuses to record a first definition while a peer that runs from this folder has another. The first version did not ask from which folder, and so stopped peers that each have their own and share the secrets. With all peers stopped a start still takes the folder as it is, as an upgrade from 8910e27 must.

**Test.** `StartsTest`. Its older case for a lost record now stops the peers before it starts them.
