# Swapped codes merged two exams at a relay

**Found by** `one-database`.

**How it showed.** One of two campuses' exams was lost, or had the other's grade.

**Cause.** Where exams have ids, a corrected name left the row under the id of its old name. The other exam came to that id in the same hop, and the two were one.

**Fix.** The corrected row makes way, under the id of its new name (`CorrectedKey.isRenamed`).

**Test.** The histories `swapped-codes-cross-two-campuses-exams` and `an-exam-takes-the-name-that-anothers-has-just-left`.
