# Sayings of format 11 were taken back in a new form

**Found by** upgrading 27 wrong networks of 5f680421, and comparing each with what its peers' recoveries then gave. Three differed. It was never released.

**How it showed.** A student stayed away, a resit kept a deleted exam's remark, and a hold was needless.

**Cause.** A speaker stores its sayings, and works the events out again to retract them. The end of a moved row has a new body, so the retraction met nothing.

**Fix.** A saying says whether format 11 stored it, and then gives the old events. `Said.changeTo` is part of the format.

**Test.** `WrongRowsTest.itLeavesTheEventsThatARecoveryWouldSend`.
