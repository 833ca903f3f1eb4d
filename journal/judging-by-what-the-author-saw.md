# Judging corrections by what their author saw

## The problem

At ddbad5c7 the judge `ONE_DATABASE` failed about one history in 150, while a registrar who corrected a number beside a laptop's sheet hit a bug at once. Its model had learned the engine's limits: `Model.allows` dropped a new number beside an unseen exam, a host's new number, and a student whom two campuses had entered.
With three names, a double correction also looked like a swap. And the fault test had neither a visit that ends nor a new number under another campus's exams.

## Options

| option | outcome |
|---|---|
| Take the exceptions out of `Model` | Not tried. It keeps a database for each side of an outage and finds rows by name, so each new case needs a rule about names, as the engine did |
| Extend `IDENTITIES`, which reads tracers off the peers | Not tried. It ends at the first hold, which is the commonest failure, and two entries of one student have two tracers |
| **A ledger of edits, each with the entries that its author saw** | A peer's expected rows are a fold of the edits that it has heard of. Outages, two absent peers, one-way links and undos need no rule of their own: an undo takes a transaction out of the fold |

An edit is left out only if the fold ends *open* somewhere, and each such place in `Standing` says why. Some cite a promise that allows a hold. The others say that the contract does not settle the case: two concurrent moves of one exam, an accepted delete beside an unseen edit of the origin, the delete of one entry of a merged row, and a few more. Those are questions for the contract, and not for the judge.

## What it found at once

These are of 100 seeds each at b79e35ec, with the author's own fresh numbers and one more group of features.

| features | differ | mostly |
|---|---|---|
| `OUTAGES` | 9 | An exam that was entered before a new number arrived is held |
| `OTHERS_NAMES`, `IDS` | 47 | Home has the student twice, or loses her id and unshared column |
| `SHARED` | 45 | The campus that renumbers loses the other's student, and others' edits follow the first that goes |
| `VISITS`, `ONE_WAY` | 28 | A host's own exam holds an arriving number |
| `FLAT`, `NULLS`, `DELETES`, `IDS` | 15 | A new number leaves the student under both, if the flat campus has entered an exam |
| `UNDOS`, `NULLS`, `DELETES`, `IDS` | 2 | A new number is held on a diamond, with no outage |
| `REUSE`, `SWAPS`, `MOVES` | 2 | The same |

Without new names, 1 of 500 seeds differed. So nearly all that was wrong was about identity.

## Where the model was wrong

- It expected a name on an exam that a flat campus entered while offline. That campus has nowhere to keep the name of a student without exams. This gave 17 false alarms in 500 seeds.
- It expected a correction to get home when the same transaction deleted the copy. A transaction shows in one step, so that value need never have been.

## A term without pauses

The ledger lets the network rest after each edit, so it sees no race and no half transaction. `term` does: it is the Java form of a script that ran on real peers, where one seed took two minutes and could not be repeated. In virtual time a seed takes about ten seconds of one core.
In its first 240 seeds without new numbers it found three faults, of which the release had the first two as well. The third was not tried there.

- A laptop ends a visit offline. Home then enters an exam, and the host regrades it. When the laptop returns, home goes back to the first grade for good.
- When two visits of one student end close together on a diamond, a host shows her for a moment with placeholders for her name.
- A laptop's correction of six exams showed in two steps, after a visit had ended and begun again behind a cut.

It has no restore from a backup, no wrong clock and no full disk, and its laptops have all rights.

## New numbers in grading week

A new number is the old one with a letter. It therefore sorts where the old one did, so the final check's ranges stand, the readers find a student under any number with one range, and the audit follows her cells by the first ten characters.
The driver never waits for anything to arrive, so a connected host could not know which number to use. Only a host that is offline for the whole run regrades a renumbered student. Races between connected peers are left to `term`.
