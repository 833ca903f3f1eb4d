# A distrust that concerned nobody changed what was held

**Found by** the simulator, in three of 4,000 fresh seeds, within an hour of facts getting their suspects. In the smallest case a peer with no mapping distrusted eve, and eve then came to rest without a course that the reference had.

**Invariant.** Suspects decide where a fact may go, and nothing else.

**Cause.** Two facts that differed only in their suspects had a spell each. The second began with a later transaction, which was not held, so its row showed. The engine had no such second fact: it seems not to join a parent's idle copy with all the children, which was not confirmed.

**Fix.** In tables, such facts count as one, in the page, the model and the engine. It costs nothing.

**Left.** If the engine does spare that join, a peer that distrusts one giver of a shared parent may lack a row that another giver would let through. No seed has shown that.

**Test.** `lab/cases/an-idle-distrust-changes-no-hold.case`.
