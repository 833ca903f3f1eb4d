# What the fixes of corrections broke or left

**Found by.** A test run of the fixes, on real peers. Each has a page of its own.

| what happened | page |
|---|---|
| A moved exam gave its title to the other exams of its new course. A regression | [a moved exam retitled others](a-moved-exam-retitled-others.md) |
| An own mark was moved to another exam, and a derived one lost its exam. A regression | [a moved mark](a-moved-mark-took-anothers-exam.md) |
| Under a shortened key, a correction showed apart from its transaction, was held with a bad one, or skipped a laptop's campus. An accepted delete did not get home | [shortened keys](a-shortened-key-split-a-transaction.md) |
| A host's exam of d496f29's time, whose course is no part of its key, left home with its held course | [an exam without the flag](an-exam-without-the-flag-left-home.md) |
