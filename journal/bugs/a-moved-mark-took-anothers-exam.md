# A moved mark took the exam of another's with it

**Found by** a test run of the fixes. It is a regression of [the fix for two marks](a-correction-missed-one-of-two-marks.md). With one invented id on a cycle, d496f29 fails too.

**How it showed.** South's own mark was one row with north's of the same exam and kind. South moved it to another exam, and north's mark showed with no exam.

**Cause.** An update that takes an own id away from a placeholder must leave alone what others have spelt under that. Only declared `UNIQUE` columns counted as doing so, although a cycle names rows by other columns too.

**Fix.** Every column that an offer reads counts (`Plan.namingColumns`).

**Cost.** None. Markers that were logged before stay, until their transaction is undone.

**Tests.** `4-a-moved-mark-leaves-anothers-mark-in-its-exam`, `4-a-mark-of-another-kind-leaves-anothers-mark-as-it-was`, `4-a-moved-row-leaves-the-one-that-it-had-merged-with`, `4-the-move-of-a-mark-is-undone`.
