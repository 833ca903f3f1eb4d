# Renaming an own course was held for a NULL that nobody wrote

**Found by** the test run of plain use.

**How it showed.** South changed the code of its course 50, under which north's exams showed. The edit was held for good as `not_null`.

**Cause.** The update overrode north's code where that is spelt, in the placeholder's row. The rename unbound that row, which then had no code.

**Fix.** An update of a `UNIQUE` column of an own row leaves alone what is spelt elsewhere, as a delete does. If that still shows, the rehearsal overrides it.

**Cost.** None.

**Test.** `3-an-own-course-gets-another-code`.
