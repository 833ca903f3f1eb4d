# Open: a new number from before the upgrade cannot be undone

**Found by** a tester who had not written the code.

**How it showed.** Under 5f680421 a campus renumbered a student who had another campus's exam. After the upgrade the undo was refused for that exam's foreign key. 5f680421 took it.

**Cause.** Not traced. Probably the old log has the cascade as the renamer's own edit, and [today's undo](../new-keys.md) expects a followed one.

**Fix.** None yet. The change stays, since without it a new number loses grades.

**Test.** None yet.
