# A hidden student's name showed in another's row

**Found by** `one-database`.

**How it showed.** A campus deleted its copy of a student, home swapped her number twice, and her new name then showed in the other student.

**Cause.** A row hears what mappings say of a hidden row that has had its id, even if that has another name by now.

**Fix.** It hears only its namesakes.

**Test.** The history `a-hidden-students-name-stays-hers-through-two-swaps`.
