# Deciding what to hold

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. The rule of blame and appeal, disputes, lending and rehearsing were kept.

**Problem.** The held set must not depend on the order of arrival, a clean batch must cost the same with 100,000 standing holds
as with none, and a hold must lift by itself.

| option | outcome |
|---|---|
| The best possible choice | Exponential. |
| Hold a culprit, and repeat | Depends on the order of checking. |
| Hold all culprits at once, then appeals that may displace others | The models' rule: equal to the best choice in 99.5% of small conflicts. Its incremental form is a second algorithm that must agree with the first. |
| **Hold all culprits at once, then appeals in which only an own edit displaces others** | Blaming a `UNIQUE` clash by trust from the start removes the main need to displace. An own edit has been acknowledged, so it gets that right. |

There is one algorithm, and it always starts from nothing. It is incremental only in what it looks at: a dispute records hashed
facts about its rows, and is tried again, whole, when a change probes one. A Bloom filter in front makes a clean change free. Needing a parent and
changing that parent's existence are different facts, or one popular course would tie all holds together. The cost is that a
dispute of n transactions is tried in full each time that it grows. [Parking](parking.md) keeps an outage from making such disputes.

Looking for a parent that is not there first counted as having a part in that row. So all exams of an unrecognised course were one dispute. Holds that came in
large steps hid that. When 100,000 exams were entered one at a time, a real peer had listed 2,900 after six minutes, and that origin's sound edits waited behind the rest.
Missing a row is now a fact of its own, which only a change of that row probes. The same peer then listed the remaining 97,000 in 25 s, its restart included.

## Lending a parent

An export sends a course once, with its first exam. If that transaction is held, every later exam in the course would be held for a missing parent, although
each derives the course itself. Keeping every derivation at the receiver would fix that at about three times the storage (reasoned). Instead such entries are marked as shared, and a hidden
parent shows while a visible child needs it.

## Wrong guesses

- A peer's own row first kept a `UNIQUE` value against any rank. The promise says that trust decides, and an independent scenario caught it.
- An upsert first skipped cells that already showed the given value. The simulator showed the acknowledged value vanishing when its remote twin was withdrawn.
- A transaction's derived entry could beat what it wrote directly in the same cell, by the tie-break on values. Coming home now counts as a conversion.
- A held rival's binding left the placeholder row lingering after a later binding had moved it on, so the transaction that needed it was held too. "Until a later
  transaction has dealt with the cell" has to follow a row to its new key. A trace in the old row would cost a write for every resolved row (reasoned, not tried), so
  `Moves` looks through the aliases instead, and only when an end is held.
- Blame by closeness seemed to protect own edits. The simulator found five ways round it: a referred value that is covered and not ended; an edit of a row whose remote
  insert is held; a delete that exposed older edits to `row_held`; a derived part that was never blamed because its source was hidden first; and a binding of the wrong type. Each got
  its own rule, and fresh seeds still found others, until the rehearsal below.
- Under `strict_order`, a later transaction counted as held only where it began or ended a spell. One that reached the peer only as the source of a value, which another origin's
  edit let through, was hidden by the engine without being listed, and shown by the reference. A source now counts too.

## Rehearsing a local transaction

**Problem.** An acknowledged edit must show at once, but it was checked only against drafts of the visible rows. Those cannot foresee what bindings, mappings within the peer and
holds make of it. `OwnEditsShowAtOnce` failed in 11 of 8,000 fresh seeds, mostly where placeholders merge.

| option | outcome |
|---|---|
| One more rule of blame for each way in which the drafts are wrong | Tried five times. New seeds found new ways. |
| Own edits are never held | Not tried: two of them can break a constraint together once a binding merges their rows. |
| **Run and admit it for real, under a mark in the batch, and take it back if the tables are not as it was written** | No such failure of the engine in the 30,000 seeds played since. |

If a value comes up in the place of the written one, the transaction gets a marker against that and is run again. If its edits are held, it is refused with the reason of the hold. Taking back is
cheap to get right because exchange and admission change nothing but the batch and a cache. The same property later let [large work](large-work.md) run on a branch.

One seed did fail, through the checker: it judged whether a row was new by the tables when the edit was sent, although a delete of the same peer went first.

## The archive

It gave wrong answers twice, both from treating what has *ended* as having no further effect. A horizon between two transactions let the picker play phases
in a transaction that nobody made. And a marker cuts for good, even once its own advert has ended, so it must stay while its target does.

## Disputes that run too long

Tried on the 400 fixed seeds, or on those named, while there was still a breaker that cut a dispute short.

| change | outcome |
|---|---|
| **A row does not bind a placeholder that is in its own key by one of its cells** | Seed 300 passes. The binding had moved the row, and so removed its own evidence. |
| Two forceful spells, or one, in place of three | Seeds 14 and 300 fail as before. |
| The breaker at 1,000 retracted passes, not 64 | Seeds 14 and 300 fail as before. |
| The breaker at 32 | Seed 14 ends, but is too large for the reference; 368 is still too slow. |
| The breaker at 16 | Both end, undecided, and seed 394 gets wrong tables. A lower limit only gives up sooner. |
| An export's entry keeps passing once it has begun | No verdict changed. Dropped. |

In seed 14 an export opens a pass every ten phases, and each is ended from before its birth. Whether the meaning itself oscillates there is not known.
