# A new row at a relay stopped another peer's correction of the old one

**Found by** the properties.

**How it showed.** South's correction had come home through west. West deleted its copy, and entered the key again. Home was back at the old grade.

**Cause.** An insert overrides what is left in its cells. It spared this peer's own patches of the earlier row, and not those that it relays.

**Fix.** No edit overrides a patch of another row, whoever made it.

**Test.** `4-a-correction-stays-when-a-relay-enters-the-row-anew`.
