# `arrived` said that an undone grade shows

**Found by** a tester who had not written the code.

**Cause.** A receipt said only that a transaction had had its turn.

**Fix.** Its origin also says if all of it has been undone. `arrived` then prints "has had it", and that it has been undone. Its exit code is as before.

**Test.** `ReceiptsOfNullsTest.noRegistryIsSaidToShowWhatHasBeenUndone`.
