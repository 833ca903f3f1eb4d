# A corrected name beside an exam was called a collision

**Found by.** The test run of the core.

**Symptom.** One transaction corrected a student's name and entered her exam. `arrived` failed, and status said that two campuses had both inserted her.

**Cause.** The exam's mapping mentions the student to find her id, so the transaction supports her row. Any winner from a transaction that does so passed for an inserted value.

**Fix.** A value that was entered by an update wins no collision.

**Test.** `ReceiptsOfExamsTest`.
