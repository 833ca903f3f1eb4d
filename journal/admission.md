# Deciding what to hold

**Problem.** The held set must not depend on the order of arrival, a clean batch must cost the same with 100,000 standing holds
as with none, and a hold must lift by itself.

| option | outcome |
|---|---|
| The best possible choice | Exponential. |
| Hold a culprit, and repeat | Depends on the order of checking. |
| Hold all culprits at once, then appeals that may displace others | The models' rule: equal to the best choice in 99.5% of small conflicts. Its incremental form is a second algorithm that must agree with the first. |
| **Hold all culprits at once, then appeals that displace nobody** | Blaming a `UNIQUE` clash by trust from the start removes the main need to displace. |

There is one algorithm, and it always starts from nothing. It is incremental only in what it looks at: a dispute records hashed
facts about its rows, and is tried again, whole, when a change probes one. A Bloom filter in front makes a clean change free. Needing a parent and
changing that parent's existence are different facts, or one popular course would tie all holds together. The cost is that a
dispute of n transactions is tried in full each time that it grows.

## Lending a parent

An export sends a course once, with its first exam. If that transaction is held, every later exam in the course would be held for a missing parent, although
each derives the course itself. Keeping every derivation at the receiver would fix that at about three times the storage (reasoned). Instead such entries are marked as shared, and a hidden
parent shows while a visible child needs it.

## Wrong guesses

- A peer's own row first kept a `UNIQUE` value against any rank. The promise says that trust decides, and an independent scenario caught it.
- An upsert first skipped cells that already showed the given value. The simulator showed the acknowledged value vanishing when its remote twin was withdrawn.
- A transaction's derived entry could beat what it wrote directly in the same cell, by the tie-break on values. Coming home now counts as a conversion.
