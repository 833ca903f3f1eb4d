# A gathered row lost its edits with its last member

**Found by** `shapes` (seed 284).

**How it showed.** A campus makes its departments from students, and corrects one. Home moves that department's last student away and enters another. The correction was gone.

**Cause.** A gathered row is the parent that its members name. It took the edits of that parent's ghosts under other keys, but not of those under its own.

**Fix.** The exception is gone (`Succession.addRowsGatheredForItsParent`).

**Test.** `a-gathered-department-keeps-its-correction-when-its-students-change`.
