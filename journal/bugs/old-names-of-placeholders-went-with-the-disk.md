# Placeholders' old names went with the disk

**Found by** reading the code.

**How it showed.** After an upgrade from format 9 and a lost disk, some placeholders showed under other names.

**Cause.** The aliases were made from the old store, and were in no log.

**Fix.** They go into the own log once the upgrade has ended (`LoggedAliases`), also at a peer that an earlier release has upgraded.

**Test.** `AliasesInTheLogTest`.
