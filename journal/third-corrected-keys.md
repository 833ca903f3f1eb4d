# A correction of what is a key only at home

**The problem.** Home's exam has the key (student, course). At the host the course is a plain column. When the host corrected it, the way back gave home a second exam, and the old one had to stay, since it supported the host's row. The second core did the same.

| option | why not |
|---|---|
| Hide the old row from readers only | Home's other mappings still send it on, the new row lacks the columns that only home has, and the old key cannot be used again |
| Move the row for good, as an accepted delete erases | An undo at the host could not move it back, and an event that is given once must not be given for a passing state |
| **Keep the row where it is, and show it under the new key** | Chosen |

The return carries the parts of the key that differ. If they beat the insert, the stored row becomes a ghost that supports one under the new key, with all its values. Home's edits and all returns are still addressed to the stored row. So an undo, a second correction and a later key update at home needed no rule of their own.

**What failed.** A section that was renamed and then moved to another course made the exam move to and fro until the chase was stopped. The new reference came back to the host dated like the correction, and so counted as a later move that was an echo. Now a reference that has come back from the key chooses nothing.

**Limits.** Only a row that was entered at that peer moves, since a relay would hear the new key from further up and lose the correction's address. A table that a foreign key refers to does not, since children that the host never saw would be left behind.

**Cost.** With all changes of that day, `count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5` went from 971 to 985 bytes written for a derived row of the run. We did not find which change costs that.
