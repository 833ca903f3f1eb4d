# A file of one column read 12.000 as 12

**Found by.** The test run of the clients.

**Symptom.** With semicolons the same number needed `--decimal`.

**Cause.** A file without a separator passed for one with commas, which implies points.

**Fix.** Not so for a single column of integers. Other single columns keep the rule, since an export writes `12.000` there.

**Test.** `SheetTest`.
