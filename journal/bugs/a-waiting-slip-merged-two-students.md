# A waiting slip merged two students

**Found by** a tester who had not written the code. While `attach` was stopped, a clerk entered Bo as N1 and corrected that. Another campus then entered Ada as N1. Both ended as one student, with Bo's number and Ada's grade.

**Cause.** The first commit made one row of the two, and the second corrected all that campuses had entered of that row. The first connector had netted the two commits.

**Fix.** A commit that gives a row another's key or name is held if a later one has taken that back, and so goes with that one. If the slip had been sent before, its correction or delete reaches only the own row, where a step shows that a namesake has joined it since (`Namesakes`).

**Test.** `AttachedNamesakesTest`.
