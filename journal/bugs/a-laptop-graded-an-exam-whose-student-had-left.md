# A laptop took a grade for its own exam whose student was outside its rights

**Found by** a tester who had not written the code. The laptop answered 200, and the campus then refused the grade.

**Cause.** A laptop keeps the rows that it has entered. It was not told that its exam had been given to another faculty's student. And where it held the leaving of the student herself, it asked about her only if the edit named her.

**Fix.** The campus sends a tag for a laptop's own row with a corrected reference that no mapping carries there (`UnmetRights`). The laptop asks about all parents of a row that it updates. Both are a 403 now.

**Test.** In `RowsThatHaveLeftTest`, `itIsToldThatItsOwnExamHasPassedToAnotherFacultysStudent` and `notWhileItHoldsHerLeavingForAnExamOfItsOwn`.
