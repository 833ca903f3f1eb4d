# A change of definition during an upgrade dropped old rows

**Found by** the test run of changes. A laptop's exam had reached south under format 4. North and south were upgraded while the laptop was away, and their mapping then got a filter that every row passes. South lost the exam, and listed nothing.

**Invariant.** An inherited fact stays until it is derived again, or until all peers are upgraded.

**Cause.** After an inventory, the receiver withdraws what the sender has not given. No rule reads an inherited row, so no inventory can give one. Two sweeps thus judged the same facts, and only one of them waited.

**Fix.** `Inventory.isLeftOver` leaves inherited facts to `Inheritance`. That also covers the inventory of a neighbour that has lost its disk, and the upgrade to format 7, which is a change of every rule.

**Cost.** An old row that a narrowed filter no longer selects stays at the target until all peers are upgraded.

**Test.** `FormatFourTest.aChangeOfDefinitionKeepsTheRowsOfAPeerThatIsNotUpgraded`.
