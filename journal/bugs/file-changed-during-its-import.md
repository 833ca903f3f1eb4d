# A file that was saved during its import went in unchecked

**Found by.** The test run of SQL and files, from the code.

**Symptom.** The rows of the new file were committed under the old one's header.

**Cause.** The file is read once for each check and once more for the commits.

**Fix.** Its size, time and identity are compared before each commit.

**Test.** `ImportChecksTest`.
