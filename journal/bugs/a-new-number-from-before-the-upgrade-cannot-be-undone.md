# A new number from before the upgrade cannot be undone

**Found by** a tester who had not written the code.

**How it showed.** Under 5f680421 a campus renumbered a student who had another campus's exam. After the upgrade the undo was refused for that exam's foreign key. 5f680421 took it.

**Cause.** The old log has the cascade as a delete and an own insert. The exam's author has followed the new number since, and its copy stayed there after the undo.

**Fix.** The undo makes that copy follow back, as it does after today's cascade.

**Test.** `4-a-new-number-is-undone-with-the-exams-that-were-moved-by-hand`, which logs the same events.
