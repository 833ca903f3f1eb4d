# A second rename doubled exams in a triangle

**Found by** a tester who had not written the code.

**How it showed.** They showed under both codes while the third peer was away.

**Cause.** A delete at the origin ended all copies of a row, but spared those that had ever had another key.

**Fix.** The two exceptions are gone, from `Transition.isCopyOf` and `Said.changeTo`. See [new keys](../new-keys.md).

**Test.** `lab/histories/a-second-rename-shows-whole-in-a-triangle.history`
