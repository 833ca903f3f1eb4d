# Another peer's edit passes a closed filter (open)

**Found by** the tester of guards.

North enters a row and filters it for south, and the office edits it. In three cases south is sent a value that the filter never selected. None leaks if north makes the edit itself.

| seen | cause, as read | cure |
|---|---|---|
| One transaction moves the row out of the filter and sets a value, which is sent | The new value meets the old verdict of the filter, which the same transaction ends | Tried while the cause was traced: send nothing that one transaction both makes and ends. The leak stopped, but 1 seed of 121 went wrong, so it was dropped. The reference model would have to change too |
| A corrected row is deleted, a join opens later, and the correction is sent | A patch does not read whether its row exists | Not tried. Reading that changes the meaning |
| A value is replaced, the row enters the filter later, and the old value is sent | A value that lost by rank still lives | None known. Each receiver ranks for itself, so it needs the losers |

**Test.** The three `alsoIfAnotherPeer…` of `UnselectedValuesTest`, and `UnselectedSeedsTest.whereTheyEditEachOthers`, expected to fail.
