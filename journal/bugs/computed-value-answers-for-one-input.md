# A computed value was trusted and held by one of its inputs alone

**Found by** the test run of plain use. The value that arrives in a key was found by the test run that played a term on schemas that differ.

**How it showed.**

- South distrusts a laptop, and showed a total of which the laptop had entered 50. The laptop's enrolment let rows through, and its value arrived where a mapping put it in a key.
- A regrade of `oral` was held at south. A later regrade of `written` showed a total with the held mark in it.
- An import with the grade scale was held. A later result showed with NULL for its points, and was not listed.

**Cause.** A fact knew one source. Distrust and holds went by that.

**Fix.** A fact has `Contributors`: the transactions of its other operands, and the distrusted origins of all other cells that its rules have read. It is not sent to a peer that distrusts one of those origins, or that of a row which the mapping joins.
Its spell does not start while one of those transactions is held, and the transaction that would start it is held as `row_held`. So is one that inserts a row with a gap where a held transaction's value belongs.

**Options.**

| | |
|---|---|
| keep every source that was read | facts that differ in those are different facts, so a mesh in which each campus has its own scale would make one for each path |
| keep the distrusted origins of joined rows too | on rings of eight campuses that each enrol the student, 3 of 80 seeds that had passed were too slow or sent over 2 MB. So an enrolment is judged only by the next peer, and one that is distrusted further on **still lets rows through** |
| the same, now that a fact with fewer suspects covers one with more | it mends the scenario, and 80 seeds of campuses with distrust gave the same counts as without. But a cell that has suspects is not recalled, so a host's grade would leave home when a distrusted peer's enrolment ends. Not taken: an entry would first have to log its suspects |
| add the row's insert to the sources of a joined value, to find the gap | ten thousand exams would each bring their own fact for the course's credits. Admission finds the gap from the row's existence instead |
| hold with the rows of look-up tables too | one held import would stop every later grade. They count for distrust only |
| blame only the start of a spell that lasts | after two later regrades the first was not held, and the total showed NULL |

**Cost.** A stamp for each other operand, stored and sent. A change of any peer's `distrust` makes every peer with joins or filters run those again. A row that needs a distrusted peer's row does not come, even if that is only its parent.

**Tests.** `4-distrust-follows-every-input`, `2-a-computed-value-is-held-with-each-input`, and as a known gap `4-distrust-follows-an-enrolment-through-a-relay`.
