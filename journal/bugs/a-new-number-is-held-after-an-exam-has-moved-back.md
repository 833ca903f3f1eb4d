# Open regression: a new number is held for good after an exam has moved back

**Found by** a tester who had not written the code.

**How it showed.** Two campuses accept each other's deletes. Home changes its exam's course, the host changes it back, and home renumbers the student. The host holds that as `foreign_key`. add9c172 got it right.

**Cause.** Not traced. Such holds came with [passed keys](../passed-keys.md), which stay, since without them an exam goes to another student.

**Fix.** None tried.

**Test.** None. A regression is not marked as expected to fail.
