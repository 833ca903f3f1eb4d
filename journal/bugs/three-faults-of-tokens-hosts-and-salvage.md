# Three faults of tokens, hosts and salvage

**Found by.** The test run of the operator's tools.

| symptom | cause | fix | test |
|---|---|---|---|
| A replaced peer that restarted between the copy of its tokens and that of its key refused the new tokens until its next restart. That was a regression | `TokenKeys` took the first token that a process saw for that of the key beside it | A token that the authority makes starts with the line of its certificate, so it says itself whose it is. An old one is now also refused after a restart, and no clocks are compared | `ReplacedTokensTest.itRestartsAtAnyPointOfACopyInAnyOrder` |
| `revoke --replace` after a move left the former host out of the certificate | `Authority` took former hosts only from certificates that were not revoked | It takes them from all. The revocation is of a key, and not of a host | `NewHostTest.alsoOnceItsKeyHasBeenReplaced` |
| `salvage` read nothing out of a folder that was recovering | It asked the API of a copy, which waited for neighbours | The copy then runs with no other peer, so its recovery ends with what its own log gives. The command says so | `SalvageTest.aFolderThatWasRecoveringGivesWhatWasEnteredThere` |

**Rejected.** To keep what `TokenKeys` has seen in a file: a copy of the secrets would bring or replace that too.

**Cost.** A new token has 192 random bits instead of 256, in the same 64 digits. Tokens of earlier releases, and those written by hand, are judged as before. A recovering folder gives no derived rows, nor its edits of them.
