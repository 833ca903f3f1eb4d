# A drop took an exam that a host had moved

**Found by** a tester, on real peers. Its test found the second form.

**How it showed.** A host moved home's exam to another course, and home accepted its deletes. The mappings to the host were then dropped, and home had the exam under neither key. A host's new number for a student fell back to the old one.

**Cause.** A move is a delete and an insert. Home kept the delete, and the insert went with the student that its way back joins. A corrected key was taken back in two messages, and the first looked like an undo, since it only ended the correction.

**Fix.** Home logs the insert too, as long as the delete stays, and lets it go when its author sends it again (`KeptMoves`). An end within the transaction of a correction is no undo (`KeptCorrections.endsAtOnce`). To keep neither half was dropped on paper: later regrades under the new key would be orphaned.

**Test.** `MovesAtHomeTest`.

**Afterwards.** A tester broke the first cure with a regrade at home. The insert was taken back in two messages, and home kept the early end that the first had brought. It now keeps what the row had before that message.
Since format 18 most moves are corrections of the key, so `KeptMoves` is mainly for older logs, which `EditedMovesTest` plays. Such a correction counted only in a table on a cycle, which the drop had just opened. It now counts where a dropped mapping was on one (`Ways.hadCircled`).
