# An undo of an insert took a later edit of what had come back

**Found by.** The test run of that change.

**Symptom.** North's student came back with an empty address, and north entered the city. Undoing the insert gave 200, and the city was gone everywhere.

**Cause.** An undo had just learnt to take such echoed children along. It asked for later edits only in the rows that the undone transaction had logged.

**Fix.** It asks in every row that it ends.

**Test.** `4-an-undo-takes-no-later-edit-of-what-came-back`.
