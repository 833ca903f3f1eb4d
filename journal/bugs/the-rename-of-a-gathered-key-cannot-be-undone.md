# The rename of a gathered course cannot be undone (open)

**Found by** a test run of the fixes, and by the properties.

**How it showed.** South renames a course that north's flat exams have brought, by its key or its `UNIQUE` code. The undo was refused as `foreign_key`.

**Cause.** North has taken the new code, and gives the old course again only once it has the undo. An undo waited for such a round trip if a `NOT NULL` cell was missing meanwhile, but not if a parent was. Which of the two came first depended on the names of the placeholders.

| option | outcome |
|---|---|
| Let the undo enter the old course itself | On paper: it would show at once, but outlive north's exams and beat their later edits |
| Wait out every missing parent on a cycle | On paper: the undo of a move from a course that has been deleted would be held for good |
| Wait only for a derived parent that the transaction has renamed, unless this peer has entered or moved a child there since | Built in d6b6cebd, and taken back. The test run of fixes had a laptop enter an exam under the new code. The undo was accepted, and that grade left campus and home for good. A refusal loses nothing |

**Tests.** `4-a-renamed-key-of-a-gathered-course-is-undone` and `4-a-corrected-code-is-undone` are known gaps. `3-an-undo-that-leaves-a-child-without-its-parent-is-refused` and `3-the-undo-of-a-rename-takes-no-laptops-grade-away` have what a cure must keep.
