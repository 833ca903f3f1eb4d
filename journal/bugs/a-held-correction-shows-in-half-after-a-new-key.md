# Open: a held correction shows in half after a new key

**Found by** a tester who had not written the code.

**How it showed.** After a new key and the host's NULL, home showed the note of a transaction that it held. Before that it listed its own, shown, edit as held.

**Cause.** Probably the correction follows the key as part of home's transaction, so hiding the host's no longer hides it.

**Fix.** None yet.

**Test.** The scenario `2-a-held-correction-stays-whole-under-a-new-key` is a known gap.
