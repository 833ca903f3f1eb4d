# `salvage` could not place a filled id

**How it showed.** A folder that was recovering, with every `network.key` lost, gave placeholders where ids had been filled in. It only warned.

**Cause.** A fill names a placeholder. That of a column which a mapping leaves out is a hash under the network's key, and a recovery has wiped the sayings that still had it. Nothing else ties the fill to its row.

**Fix.** `held/fills.csv` lists every fill of the log. Refusing would leave the operator with nothing at all.

**Test.** `SalvageTest.aFolderThatWasRecoveringListsItInstead`.
