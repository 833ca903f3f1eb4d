# A move onto another exam never came to rest

**Found by** `SemesterTest`, seed 41083, once a move had become a correction. A tester found its plain form: an offline move doubled an exam, and nothing was listed.

**How it showed.** A limited laptop moved an exam to the key of one that its campus had hidden. A second laptop was sent three values of the two exams, which its rights never select.
Without laptops, a host moved Ada's exam to Bo while their home entered one for him. Home, host and a third campus ended with three different tables, and an undo could erase Bo's exam.

**Cause.** The two exams became one at their home, which passes on one birth for all its own entries of a row. The host then no longer had the exam that it had moved, so it withdrew the move, and home parted them again.
That went round until the chase was stopped. The leaked values were those of the rounds between.

**Fix.** `TakenKeys` had kept two students of one campus apart, and now does so for exams. [The decision](../two-exams-stay-two.md) has the options.

**What failed.** A laptop's move was first made a delete and an insert again, on the guess that the hidden row was the cause. That hid the seed, doubled exams, and left the same fault at every campus. Tracing the seed's events showed the loop at once.

**Tests.** `SemesterTest.rightsHold`, `4-an-offline-move-merges-no-two-exams-of-one-campus`, `4-a-later-exam-takes-a-key-back-from-an-offline-move-on-a-triangle`, `4-an-exam-that-is-moved-back-meets-no-newcomer-under-its-first-key` and `4-a-move-that-waits-for-its-key-follows-a-new-number`.
