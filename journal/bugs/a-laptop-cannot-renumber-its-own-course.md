# A laptop cannot renumber its own course (open)

**Found by** the tester of the last fixes.

**How it shows.** A laptop enters a course that its campus has under a placeholder, and then corrects the id. For about half of all courses that is refused as `unique`. The same edit at the campus goes through.

The cause has not been traced, and no fix has been tried.

**Test.** `3-a-laptop-renumbers-its-own-course`, a known gap.
