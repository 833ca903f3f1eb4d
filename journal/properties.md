# Judging edits without the exact meaning

The simulator compares the engine with a model of `docs/semantics.md`. Where that page is wrong, both are, and test runs had found over thirty such faults by common sense. The properties
(`lab.properties`) put that common sense into a seeded test.

## Options

| option | why not, or what came of it |
|---|---|
| A second model, written from the promises | It would be another exact meaning, by the same hands, with the same blind spots. |
| One global world of which each peer is a view | It is exact where all links go both ways and all deletes are accepted, and says nothing of overrides, hides and filters, which is where the faults were. |
| Comparing two builds on one history | A test run did so. It finds regressions, but not what both builds get wrong. |
| Each mapping as a plain query, with a ledger of what was typed | Taken. A cell may show any value that is on offer, and may change only when its offers do. |

Surrogate ids would have needed a search for a homomorphism at every step. Naming each such row by its code instead made the query plain, and a fill then changes one cell and no key.

## Where the judge was wrong

The first run failed 86 of 440 seeds, and about half of the kinds were the judge's. Each became an exception in `Judge`, after a look at the promises:

- A row that a peer has deleted stays hidden under the row that it then enters with that key.
- An undo may be refused once the origin has accepted the delete.
- A host that clears its own correction takes that back, and the origin's value shows again.
- An edit can take its own row out of a filter. A correction goes with a filter on another cell, and passes a relay that hides its row.
- A parent that an own row refers to may stay, since its delete would be held.

Two exceptions rest on the manual alone, and a registrar might not agree with them. A new scale replaces no correction. And an operand that changes while the result does not, as a first
mark does under a resit, makes that result a later edit, which then beats a correction downstream.

## What it found

150 seeds on each of 11 networks: 310 failed at d496f29, and 101 on the code of the day. The shortest failures gave eight new scenarios. The commonest were a correction of a parent that leaves its origin when the host
tidies up, a deleted course that comes back under its placeholder, and an undo that is refused for the echo of its own insert. Holds are rare, so 99% of the moves are judged in full.

Once those faults were worked on, the 30 seeds of each network that the tests play went from 5 networks with failures to 2.
