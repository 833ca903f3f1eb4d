# Knots of placeholders

Six pinned seeds of the simulator went past its 5 s of engine time or 2 MB of traffic on the second core. Each has a few hundred
facts on a cycle that invents and binds ids. Counters showed where the work went: up to 4.5 million combinations weighed for 4,000
derivations, nearly all dead at birth, and verdicts that flapped, with a lap of everything downstream for each flap.

Times are processor seconds in a cold JVM on a busy machine, one run each. Before, only 368 ended within 10 s.

| tried | result |
|---|---|
| A fact is stopped once in a transaction, and not three times | 3088554, 7016572 and 368 end. It would also forbid a second stop by another rival. |
| It is stopped once by each obstacle, and by three at most | The same counts on those three. An obstacle that goes and comes back most likely rests on the fact. Chosen. |
| Evidence and placement cross only what is fresh | 7016572 weighs 183,000 combinations for 646,000. Chosen. |
| After a revision, a dead combination sends only its killer, and only if an end was put off | 2081973 still goes through 900,000 in its first 57 pieces of work. Chosen. |
| Skip a combination that was dead when its premises first met | No gain. The wrong guess was that those never sent had been dead; more likely they were shadowed. |
| Merge the candidates that lead to the same rows (`Remains`) | 2081973 gets to its 99th piece of work. Chosen. |
| Shadow equal bindings and losers in evidence and placement | 3092579 stores 12,600 derivations for 17,300, and is no faster. |
| An admission walks each alias once | 7075779, whose slices are tiny, comes to rest in time. Chosen. |
| The sender remembers what it has sent under a transaction | 2081973 sends 4,500 derivations for 16,000, and is still far too slow. |

That left 2081973 far too slow, and two rings of campuses over 2 MB. [Leads](leads.md) took the search apart instead, and has today's figures.
