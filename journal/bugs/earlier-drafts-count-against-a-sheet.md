# Open: earlier drafts count against a sheet

**Found by** a tester who had not written the code.

**How it showed.** Grades for rows with 64 MB of essays got the 413 that names 200 MB, since each essay had been revised seven times.

**Cause.** A row's record has the texts of up to twelve events, and is read and written whole.

**Fix.** None yet. The record could have its replaced texts apart, as the archive does.

**Test.** `OwnLimitsTest.earlierDraftsDoNotCountAgainstASheet` is expected to fail.
