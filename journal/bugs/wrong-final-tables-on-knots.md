# Wrong final tables where values name their own placeholders (open)

**Found by** the simulator, in five of 100,000 networks.

**Seen.** The network comes to rest on other rows than the reference's. Three of the shrunk cases feed invented or converted values back into the `UNIQUE` column that names an id. One is a ring of seven campuses
in which a student's number changes.

**Cause.** In seed 300054577 a worse copy passes by the verdict of the phase before, and its derivation was left out for the better copy's. The others are not traced.

| tried | result |
|---|---|
| Leave out no worse copy | Mends 300054577, and makes three of eleven known seeds too slow. |
| Leave out none that has another value than the better copy, in a row with a placeholder in its key | Mends 300054577 and its shrunk case under 20 delays, and changes no verdict of 300 fresh seeds with invented ids. It does not mend 300046669 or the other shrunk case. `SimulationTest` then had one failure more than without it, which was not looked into. Not kept. |
| Leave out none that has another value and a pass that has not stopped | Mends nothing, so the copy that is missed has no such pass in the row that drops it. Not kept. |
| Archive only what is stable | The ring (300076183) passes. But its shrunk case fails under one of 100 delays only, and also passes if just aliases, or just rows with passes, are kept longer, so this may only change the timing. And a row that is updated again and again in an outage then costs more with each update: `FlatCostsTest` measured 11 and 15 times the bytes for four times the edits. Not kept. |

**Tests.** `OpenCasesTest.aWorseCopyThatPassesIsDerived` and `valuesOnACycleRenameTheirOwnPlaceholder`, both expected to fail.
