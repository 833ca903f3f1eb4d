# A limited laptop's move sends values to another

**Found by** `SemesterTest`, seed 41083, once a move had become a correction. It is open.

**How it shows.** A limited laptop moves an exam to a key under which its campus has another. A second laptop is sent three values of the two exams, which its rights never select.

**Cause.** Not traced. The seed passes if no move is a correction. A guess is that the exam is selected under its new key for a round, before the two rows are one.

**What failed.** Making a limited laptop's move a delete and an insert again (branch `wip/limited-move`). The seed then passes, but such a laptop differs from one without limits, which `LimitedLaptopTest` rightly finds, and seed 31 of `rights` fails anew.
