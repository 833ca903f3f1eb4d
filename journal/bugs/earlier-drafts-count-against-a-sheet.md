# Earlier drafts counted against a sheet

**Found by** a tester who had not written the code.

**How it showed.** Grades for rows with 64 MB of essays got the 413 that names 200 MB, since each essay had been revised seven times.

**Cause.** A row's record has the texts of up to twelve events, and is read and written whole.

**Fix.** The record has its replaced texts apart, as the archive does (`ReplacedTexts`). A row that has just shed some leaves the cache, or the heap would hold more than is counted.
Texts that readers still see stay in the record while their replacement is hidden, since a trial's room goes by the records.

**Test.** `OwnLimitsTest.earlierDraftsDoNotCountAgainstASheet`.
