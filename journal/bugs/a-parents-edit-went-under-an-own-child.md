# The edit of a gathered parent went although the editor's own child kept it

**Found by** the properties.

**How it showed.** North corrected a student whom it gathers from south's exams, and gave her an exam of its own. When south's exam went she stayed, by the echo of north's, and the correction was gone.

**Invariant.** A row that is only gathered is its key for as long as it lasts without a break.

**Cause.** Each origin dated a group by its own rows alone. North's first exam began a group that was younger than the correction.

**Fix.** A group that begins under a gathered parent takes that parent's age, if its rows come back as that parent (`GatheredParents`). The age is logged with the exam, so it is the same for every order of arrival and after a lost disk.

**Weighed.** Taking the age from any derived row of the group would also serve a peer with flat tables. That needs an index on each gathering, and a walk through all exams of a course.

**Cost.** One look at the parent for a peer's first row in a group, and the ages in that row's existence. Rows that were entered before keep their age.

**Still open.** An exam that is moved to a course, and [another campus's exam](edit-leaves-a-living-row-in-silence.md) where that campus does not have the parent.

**Tests.** `4-a-gathered-parent-keeps-its-edit-under-an-own-child`, `4-a-gathered-course-keeps-its-edits-under-an-own-exam`, `4-an-own-child-keeps-a-parents-edit-only-while-it-lasts`, and the network `flat` in `PropertiesTest`.
