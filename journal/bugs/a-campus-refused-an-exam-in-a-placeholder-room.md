# A campus refused an exam in a placeholder room

**Found by** a tester who had not written the code. A laptop's exam within its rights was `forbidden` for a change of `room`.

**Cause.** Each child supports its placeholder parent, and that support was taken for an insert.

**Fix.** A bare support of a placeholder parent that the campus has is allowed.

**Test.** `OtherSchemasOfLaptopsTest.itCanEnterAnExamOfAStudentWhoBeganAsAPlaceholder`.
