# Swapped codes swapped a corrected title

**Found by** `one-database`.

**How it showed.** In a triangle, both courses ended with it.

**Cause.** Another peer's exam names its parent by a code until that peer hears of the new one. The code went to its next owner at once.

**Fix.** The transaction that passes the name on gives those exams their parent's id (`Drafts.pinChildrenOfFormerHolder`). Copies that are still to leave a key by longer routes do not join the row that takes it (`Transition.displaceLeavers`). See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/swapped-codes-swap-no-titles-in-a-triangle.history`
