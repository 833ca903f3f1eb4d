# A retirement left unsent edits behind

**Found by** a reading of the manual, and a tester.

**How it showed.** `--keep-rows` for a peer that was running, with edits that its neighbour had not got, lost those edits without a word. With `--drop-rows`, the preview counted none of the rows that an earlier edition had kept of that peer, although they went.

**Cause.** `apply` did not ask the peer that it retired. The count knew only the mappings in force.

**Fix.** `apply` refuses while the retired peer answers and has a backlog (`Retirements`). The count takes in the kept mappings of a retired source (`DefinitionChange.keptOfRetiredPeers`).

**Test.** `RetirementTest`.
