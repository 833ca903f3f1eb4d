# An undone new key stayed listed as refused

**Found by** a tester who had not written the code. A laptop without `--may-delete` gave an exam a key that was taken, and undid that.

**Cause.** A refusal is listed until each of its changes is replaced, and the undo of a delete sends nothing.

**Fix.** A delete that the campus would not accept keeps nothing listed.

**Test.** `RefusedDeleteTest.orUndoneIfTheCampusAcceptsNoDeletes`.
