# An unseen exam stays under a swapped number

**Found by** `one-database`.

**How it showed.** A campus that refers to students by number has an exam that their home does not get and send back. Home gives the number to another student, and the exam is then that one's.

**Cause.** An arriving rename does not cascade, and the foreign key holds again as soon as anybody has the number.

**Fix.** None yet.

**Test.** `scenarios/4-swapped-numbers-take-along-an-exam-that-their-home-cannot-see.scenario` and, for a one-way ring that has a relay with ids, `lab/histories/a-code-passes-on-round-a-ring-with-ids.history`. Both are known gaps
