# A new mapping sends the history of its rows (open)

**Found by** the tester of guards.

**Seen.** A laptop was added with a filter on the faculty. Its tables were right, but its disk had a deleted student, one who had changed faculty, and a former name. All three were gone before the laptop was made.

**Cause.** `Inventory` runs a new rule on each row's archive too, and sends ended derivations with their values.

**Tried**, while the cause was traced: repairs leave out whatever a stable cut has ended. The leak stopped, but 6 simulator seeds of 121 went wrong, so it was dropped.

**Not tried.** Leaving them out of a peer's first inventory only, with the same change in the reference model.

**Test.** `UnselectedValuesTest.norFromInsideIt` and `UnselectedSeedsTest.whereTheMappingComesLater`, expected to fail.
