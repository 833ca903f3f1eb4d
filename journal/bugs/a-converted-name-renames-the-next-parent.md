# A converted name renames the next parent (open)

**Found by** the tests of the fix for computed values.

**How it shows.** South keeps a student's faculty by name, in capitals, and corrects it. North then moves her to another faculty, which takes the corrected name.

**Cause.** On a cycle that converts, the cell that chooses a parent does not date the parent's value. It would bring the converted name home under the stamp of the move, in place of the original. So the correction stays the winner, and goes home with the new faculty's id.

| tried | result |
|---|---|
| Let the chooser carry, mark what it carries as combined so that it is only a default at home, and send only the winner home | South showed the corrected name in capitals: the correction lost there, but counted as alike and went on passing |
| The same, and the way back tells all values of that cell apart | South is right, and no other scenario changes. North's new faculty is still renamed. Why the correction still reaches it was not traced. Not kept |

**Test.** `4-a-converted-name-does-not-rename-the-next-parent`, a known gap.
