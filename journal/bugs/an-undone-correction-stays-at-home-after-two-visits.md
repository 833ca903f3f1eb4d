# An undone correction stays at home after two visits

**Found by** a tester who had not written the code.

**How it showed.** The undo was acknowledged, and home kept the 9.

**Cause.** West's ghost went on sending what it had from east. East's ghost spoke to it by a return, which carried no tombstone.

**Fix.** Returns carry tombstones too.

**Test.** `4-a-correction-is-undone-after-two-visits`.
