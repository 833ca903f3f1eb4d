# An upsert took a seat for a student

**Found by** the test run of the clients.

**Symptom.** A file moved one student from seat 2 to seat 9. The untouched line of student 2 was entered whole, and her 76 became 70 at home.

**Cause.** A row whose reference an action may change is sent [although it is the same](upsert-of-differences-starved-and-missed-cascades.md). The replaced values were kept without their columns, so any foreign key with that value counted.

**Fix.** They are kept by column, and a foreign key counts only if a chain of actions leads to it from that column.

**Test.** `ImportEchoTest.aReplacedValueThatOnlyLooksLikeAReferenceRoundsNoGrade`.
