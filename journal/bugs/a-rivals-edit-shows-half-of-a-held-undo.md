# Open: a rival's edit shows half of a held undo

**Found by** a tester who had not written the code.

**How it showed.** The office's losing edit made the board show the 5 that only a held undo gives.

**Cause.** Probably the relay sends the cell's whole chain again, and the restored value does not say that it rests on the undo.

**Fix.** None yet.

**Test.** The scenario `2-a-rivals-edit-shows-nothing-of-a-held-undo` is a known gap.
