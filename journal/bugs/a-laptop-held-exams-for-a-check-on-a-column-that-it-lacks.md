# A laptop held exams for a CHECK on a column that it lacks

**Found by** a tester who had not written the code. With `CHECK (grade IS NULL OR marker IS NOT NULL)` and no right to the marker, it showed no graded exam and took no grade.

**Cause.** It has the campus's schema, and read the marker as NULL.

**Fix.** It leaves such a rule to its campus (`UnsentColumns`). Sending the column would give away what no right names, and refusing to make the laptop would end uses that work.

**Test.** `OtherSchemasOfLaptopsTest.aCheckOnAColumnThatItLacksIsLeftToItsCampus`.
