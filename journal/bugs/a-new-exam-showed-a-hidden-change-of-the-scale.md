# A new exam showed a change of the scale that was still hidden

**Found by** a tester who had not written the code.

**How it showed.** A transaction made a B worth 8, and waited for an absent campus. A later exam with a B showed with 8, beside older ones with 7. Likewise an exam showed that only a hidden update of its student let through.

**Cause.** A message named the transaction that had inserted a joined row, and not those that had updated it. Looking for the same mistake, we found that a relay passed on neither.

**Fix.** A message also names who wrote the joined cells, and all that a relay makes of it names them again.

**Cost.** A job's stored record may end with those stamps. Older records read as having none.

**Tests.** `2-a-new-exam-waits-with-a-change-of-the-scale`, `2-a-new-exam-waits-with-the-update-that-lets-it-through` and `2-a-new-exam-waits-with-the-insert-that-lets-it-through`.
