# Three faults of tokens, hosts and salvage (open)

**Found by.** The tester of the operator's tools.

**Symptom.** A replaced peer that restarts between the copy of its tokens and that of its key refuses the new tokens until its next restart, which is a regression. `revoke --replace` after a move leaves the former host out of the certificate. `salvage` reads nothing out of a folder that was recovering.

**Cause.** `TokenKeys` takes the first token that a process sees for that of the key beside it. `Authority` takes former hosts only from certificates that are not revoked. `Salvage` asks the API of a copy, which answers 503.

**Fix.** None has been tried.

**Test.** None yet.
