# A deleted copy came back with no new insert

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** A delete was lost when home undid a new key, and on a ring when it crossed a new key and a NULL.

**Cause.** A delete followed only if both keys named the same latest insert. That differs after an undo, and with the supports that a parent leaves out as repetitions.

**Fix.** It follows unless the row has been entered anew since it left.

**Test.** `4-an-undone-key-brings-no-deleted-copy-back`, `4-a-late-delete-follows-a-new-key-beside-a-late-null`.
