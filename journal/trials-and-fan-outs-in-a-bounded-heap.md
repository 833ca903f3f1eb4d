# Trials and fan-outs in a bounded heap

**Problem.** After [work in bytes](work-in-bytes.md), two kinds of a neighbour's transaction still ended a peer: one that must be held, and one that a mapping within the peer repeats. Only the options in bold were built.

## A step that must be held

| option | outcome |
|---|---|
| Find the culprit among the faulty rows, hold it, and page through the rest | That is a second rule for holds. The culprit can be an earlier transaction, and standing holds must be tried with it |
| Store all long texts apart from their rows | A new format, and no help for many short rows |
| **The one trial lets go of its rows** (`TrialRoom`) | It keeps each row's key, its ruled columns and a digest of its values, and reads the row again when it needs it |

193 seeds of `simulate` were played with no room at all and with unlimited room. Both wrote the same 74,116 records of steps, holds, collisions and kept history, by a sum of their hashes.

**A wrong guess.** That 16 MB of room would do. A trial passes over its rows about ten times, and each edit of a held row tries the hold again: 80 edits beside a hold on 160 MB had not ended after five minutes, on a crowded machine. The room is now a tenth of the heap.

## A fan-out within the peer

| option | outcome |
|---|---|
| Slices between which own edits go on | [Tried in an earlier core](bugs/one-message-can-change-too-much-within-a-peer.md). By reasoning, a speaker that an own edit wakes says the neighbour's news as part of that edit, which shows at once |
| **Slices between which nothing else runs** (`Job.Deriving`) | Writes wait as they did for the one long turn, but each slice is stored, and a start goes on from there |

What the slices say to other peers waits for the last of them. No frame is read meanwhile, so such a turn gives up on no neighbour for its silence, and tells each that it is busy.

## What is left

- Both keep other writes waiting, and have a few hundred bytes in the heap for each row.
- Rows whose held events are archived stay in the heap, since the trial writes them anew. So do all the children of one missing parent, while they are listed.
- A fan-out is not sliced in a network with a recursion, for a change of definition, for a sweep, or when a recovery reads the own log.
