# A correction that was gathered outlived its row

**Found by** the test run of plain use.

**How it showed.** Each exam states its student's faculty, and a mapping gathers them into one student. A relay corrected the faculty on one exam.
The origin deleted that exam, and the student kept the corrected faculty for as long as any other exam was left.

**Cause.** A patch travels without reading its own row's existence, because the receiver can tell that it is stale. In a gathered row the receiver
cannot: the existence there stands for many rows.

**Fix.** `Rule.isJoinedIn` is true for a cell with the sharing `ANY_SOURCE`, so the patch reads an existence that it belongs to, as that of a joined row always has.

**Cost.** One more premise for such a patch.

**Test.** `4-a-correction-speaks-for-its-parent-only-while-its-row-lasts`.
