# A neighbour's repair showed what an own edit had ended

**Found by** the simulator's seed 3062285, whenever a change of timing led it there.

**How it showed.** A peer on a cycle inserted rows and deleted them again while its neighbour's disk was lost. When the neighbour had recovered, a row that it had made of those showed for a moment.

**Cause.** What comes back under an own transaction stays hidden until that is complete, and so does its end. A recovering neighbour sends the same under its repair. The derivation then showed with the repair,
while its end still waited for the own delete to be complete.

**Fix.** A derivation that was born in an own transaction and needs another peer's repair waits like one that has come back.

**Not chosen.** Hiding whatever an incomplete own transaction has ended would leave another origin's new row without the old value and without the new one.

**Test.** The kept case `a-recovery-brings-back-an-own-edit-that-has-ended`. Its longer form failed under 3 of 100 seeds before, and under none of 150 afterwards.
