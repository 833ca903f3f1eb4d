# An id in a text column holds its real value (open)

**Found by** the test run of clients, on real peers. d496f29 shows it too.

**How it shows.** A placeholder id is copied into a `TEXT` column. The transaction that brings the real id is held as `type`, with its grades.

**Cause, as read.** A real number is made a text on entry, but what a placeholder resolves to is not.

**Fix.** None has been tried.

**Test.** `3-an-id-in-a-text-column-holds-no-real-id`, a known gap.
