# A laptop took over a student whose delete was held

**Found by** a tester who had not written the code. Its insert under her number lifted the hold, and it was sent her exams.

**Cause.** For mappings her key was free, and the check read only what they read.

**Fix.** A deleted row counts as the rival of an insert while others' rows refer to it. Asking what readers see would have made the verdict depend on the moment.

**Test.** `OtherSchemasOfLaptopsTest.itCannotTakeOverAStudentWhoseDeleteIsHeld`.
