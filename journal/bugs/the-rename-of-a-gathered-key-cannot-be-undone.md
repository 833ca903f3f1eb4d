# The rename of a gathered course could not be undone

**Found by** a tester of the fixes, and by the properties.

**How it showed.** South renames a course that north's flat exams have brought, by its key or its `UNIQUE` code. The undo was refused as `foreign_key`.

**Cause.** North has taken the new code, and gives the old course again only once it has the undo. An undo waited for such a round trip if a `NOT NULL` cell was missing meanwhile, but not if a parent was. Which of the two came first depended on the names of the placeholders.

| option | outcome |
|---|---|
| Let the undo enter the old course itself | On paper: it would show at once, but outlive north's exams and beat their later edits |
| Wait out every missing parent on a cycle | On paper: the undo of a move from a course that has been deleted would be held for good |
| **Wait only for a derived parent that the transaction has renamed** | Taken, unless this peer has entered or moved a child there since (`log.RenamedParents`) |

**Cost.** Such an undo is acknowledged, and held at its own peer until the neighbour has answered.

**Tests.** `4-a-renamed-key-of-a-gathered-course-is-undone`, `4-a-corrected-code-is-undone`, `3-an-undo-that-leaves-a-child-without-its-parent-is-refused`.
