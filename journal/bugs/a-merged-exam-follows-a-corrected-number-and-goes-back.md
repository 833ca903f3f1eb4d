# A merged exam follows a corrected number, and goes back, lap after lap

**Open.**

**Found by** `SimulationTest`, seed 1 of `NESTED_IDS`, when a change of speed gave its frames another timing. fe4aa5a3 plays the same transaction, and stayed under the judge's 2 MB with 1.28 MB. With other timings it is 1.4 to 2.5 MB.

**How it showed.** On a ring of five, one transaction goes on for about 150 rounds, until `Restraint` has counted its flips. Later waves that meet it chase their own retractions. [The case](a-merged-exam-follows-a-corrected-number-and-goes-back.case) has no faults; play it with `simulate --replay`. It passes the judges, since the sequential run flips too.

**Cause.** Dan corrects a student's number. Her exam there is merged from dan's own entry and bob's. Cat, before dan on the ring, gives its copy the new key and ends bob's support at dan.
A row that has lost its support stays as a ghost, which goes on sending its corrections. This one lives on by dan's entry, so nothing goes on sending the new key to bob's home.
Bob has no cascade, and its exam moves only by that return. It moves, the return is withdrawn, it goes back, and its support under the new key, which is on its way round, starts the return again.

**Tried.** Pacing a wave with moves after 1, 2, 4 or 8 laps gave 1.35 MB, too much work, no end within two minutes, and 1.8 MB. That is luck, and no cure.

**What would cure it.** An entry that leaves a merged row must go on returning its corrected key, as a ghost does.
