# An offline new number erased a corrected exam

**Found by** a tester who had not written the code.

**How it showed.** A laptop renumbered a student offline. Home then corrected her exam's course, and regraded it. Both edits went everywhere, and nothing was listed.

**Cause.** A fix had let deletes follow an exam to a corrected course. A new key for another peer's row is a delete too, and its insert had the old values.

**Fix.** That fix is taken back, so the new number is held again.

**Test.** `1-an-offline-new-number-spares-a-corrected-and-regraded-exam`
