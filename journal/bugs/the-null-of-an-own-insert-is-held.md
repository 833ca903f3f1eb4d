# The NULL of an own insert is held (open)

**Found by** the simulator: seed 530000373 with `--with cycles,filters,joins,join_updates,contests --without campuses,hot_rows,nested_ids,invented_ids`. It needs no fault.

**Seen.** A peer's delete of its own row comes to be held, since it would uncover a value that a mapping cannot compute. The peer enters the row again, with a column that may be NULL.
That transaction is then listed as `row_held` for good, and the reference does not hold it. The tables agree in this case, but the hold is on all that the transaction derives at that peer.

**Cause.** The reference counts the NULLs that a logged existence gives as direct. `admission.History.add` counts only what is logged itself, so `View.successorsOfHeldDelete` blames the transaction's derived part for the NULL.

**Fix.** None was tried. `History.add` should count such a NULL as direct. That also changes whom `CHECK` faults of own rows blame, and so needs all the tests of holds.

**Test.** `OpenCasesTest.anOwnInsertIsNotHeldForItsNull`, expected to fail.
