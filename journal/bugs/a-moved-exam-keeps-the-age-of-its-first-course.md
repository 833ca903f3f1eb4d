# A moved exam keeps the age of its first course

**Found by** the fixer of row identity, with the properties on a network in which flat exams state their course. d496f29 does the same.

**How it shows.** West gives a room to a gathered course. North moves an exam of a younger course there and deletes the others, and the room goes, although the course has had no break.
The other way round, an exam of an older course that moves to a code which had gone brings back the room of that.

**Cause**, as read. An edit belongs to a gathered row by [the ages](a-gathered-row-has-one-date-for-all-its-groups.md) that were logged with each exam's existence. An update logs no existence, so those are still the first course's.

**Open.** A move would have to log the new group's age, and rules would have to take that from the moved cell. That changes entries, rules and the model together, and was not tried.

**Tests.** `4-an-edit-of-a-course-stays-under-an-exam-that-moved-in` and `4-a-moved-exam-brings-back-no-edit-of-a-course-that-had-gone` are known gaps.
