# An upgrade brought back accepted deletes

**Found by** the test run of the operator's tools. South had deleted north's exam, with north's consent, through a mapping with a filter. Upgraded from format 4, north showed the exam again until south was upgraded too.

**Cause.** The conversion replays north's log, so it needs the erasure that ended the insert. One that came through a filter rests on the very row that it deletes. So it had ended in its own transaction, and was left out as never having counted.

**Wrong guess.** That this was all. With only that mended, the exam still came back: resting on the row's own existence also made the erasure look like an echo.

**Fix.** `OldRow` takes no erasure for an echo, and keeps one that ended in the transaction of its birth. It costs nothing.

**Test.** `FormatFourTest.anAcceptedDeleteStaysWhileItsAuthorIsNotUpgraded`.
