# A recovering peer looped for ever on one verdict

**Found by** the test run that checks clients' records.

**Seen.** A peer that had lost its disk took a neighbour's supply, and never ended that turn.

**Cause.** A converted fact came back at a time t by an echo that rested on the fact's own old pass. Being too new, it was refused at t, which stopped the pass at t. The echo was then dead at birth,
so the fact was not there at t, and no refusal was recorded. The stop moved on, the echo lived again, and so on.

**Fix.** A fact is also judged at the births of such echoes (`Passes.returns`), so the verdict at t depends only on what came before. Should another such loop exist, the hundredth
identical stop in one piece of work now throws and names the column, where it used to spin in silence.

**Test.** `TimelineTest.aConvertedValueThatWouldReturnByItsOwnPassIsRefusedWhetherOrNotItIsThere`. The whole state took 900 transactions at six peers, and no small case of it was found.
