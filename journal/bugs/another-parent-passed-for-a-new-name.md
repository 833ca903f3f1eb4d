# Choosing another parent passed for a new name of the old one

**Found by** a tester's fuzzer for scales and tables of equivalents. 518cc288 got all three stories right.

**How it showed.** A host renumbered and regraded an exam in one transaction, and its home held that, since the letter B was to stand for another grade. A regrade through a scale on a triangle named a stopped mapping. On a ring, a move to another local code went round and was lost.

**Cause.** The invariant is that a child which chooses another parent corrects nothing in either parent.

| where it broke | cure |
|---|---|
| The exam's ghost returned its new grade to the letter that it had come with. Only a live row asked whether its key had been corrected | A ghost asks too, for a row that it gathers (`Destination.comesBack`) |
| The new letter was gathered with its grade as a correction, which then went home as a new name | It goes as an insert, which only names its row (`ValueSelector.asSent`) |
| The move came round without its parent's birth, and spelled as a placeholder. Its author did not know it again, and stopped sending it | A key that needs the move is that move (`CorrectedKey.cell`) |

**A wrong first form.** The gathered name first went as an update, as it does after an own move. On a ring of four scales that renamed the old letter (`a-regrade-goes-round-a-ring-of-scales`).

**Tests.** `a-regrade-with-a-new-number-leaves-the-scale-alone`, `a-regrade-through-a-scale-comes-to-rest-on-a-triangle`, `a-move-gets-round-a-ring-with-tables-of-equivalents`.
