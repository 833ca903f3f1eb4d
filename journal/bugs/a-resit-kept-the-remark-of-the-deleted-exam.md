# A resit kept the remark of the deleted exam

**Found by** a tester who had not written the code.

**How it showed.** It took a triangle, and a student who had once been renumbered.

**Cause.** A delete at the origin ended all copies of a row, but spared those that had ever had another key.

**Fix.** The two exceptions are gone, from `Transition.isCopyOf` and `Said.changeTo`. See [new keys](../new-keys.md).

**Test.** `lab/histories/a-resit-under-a-new-number-has-no-old-remark.history`
