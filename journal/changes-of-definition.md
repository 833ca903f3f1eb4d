# Changing the definition of a running network

**Problem.** Indexes, exports, passes and holds all depend on the definition, and messages name tables and mappings by id. The rows must end as
if the new definition had always been there, while some peers are offline and others still run the old one.

## What a peer does with its rows

| option | why not, or why |
|---|---|
| Every peer recovers, as from a lost disk | Right, and needs no new code. But no peer would answer until the last laptop had been online |
| Every peer keeps what it had received, works out its rows alone, and repairs each link | Built first, and still the general case. It cost the same for one new laptop as for anything else: 12 peers with 300,000 rows answered after 73 s, and were still resending at 167 s |
| Change all rows in place, whatever the change | Every reader of a row would have to cope with peers and mappings that no longer exist. Weighed on paper only |
| **Keep the rows if nothing that they rest on has changed; otherwise the second** | Growth, the usual change, then costs one pass over the rows and no traffic but for the new mapping |

Which changes are harmless cannot be read off the text, since a mapping far away can alter how a rule here names its placeholders. So a
peer's *footing* is a set of hashed facts about its **compiled** plan, its tables, trust, and the ids in use. If the new set contains the old, the store stays.
Two things cannot be hashed. Which rival values a rule tells apart is code, so rows with rivals are simply picked again. And a former neighbour
that comes back may hold rows under tokens that were dropped meanwhile: 3 of 400 random histories ended with stale rows until that forced a rebuild.

The figures are in [the manual](../docs/changes.md#how-long-it-takes). Removing anything still rebuilds every peer, and each hop's retraction then passes through all
the rows downstream. Catalogue entries for what is gone would avoid that, and are the next step.

## Transactions in flight

A rebuild drops messages, which would be misread. With restarts under other definitions injected, 59 of 400 seeds showed a transaction in parts or out of
order. Each dropped message now leaves a claim, and a rebuilt peer claims each link until it has repaired it. The rest were the faults of
[any repair](recovery.md#showing-a-repair). One wrong guess: that sending an origin's later transactions after its stuck one would keep their order. A new
edit can leave before the repair does, so a receiver has to give each resent value to the transaction that made it.

## Getting it to the peers

| option | why not, or why |
|---|---|
| Restart every peer by hand | Until the last has been, the network is split. Nothing to compare a preview with |
| Peers pass the definition to each other | Any peer could then redefine what others accept |
| Peers watch their folder | They would act on half-made edits |
| **Peers watch one copy, which `apply` replaces** | Atomic, and it is what the preview compares with |

The copy first lay under `secrets/`, which is writable anyway. Folders that shared their secrets then took up each other's definitions.

The first preview compiled both plans for every peer, and took 53 s for 300. It now compiles them only next to the change.
