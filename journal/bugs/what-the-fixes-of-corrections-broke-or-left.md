# What the fixes of corrections broke or left (open)

**Found by.** A tester of the fixes, on real peers. The causes are as read, and no cure has been tried.

| what happens | cause | test |
|---|---|---|
| South moves its own mark to another exam, and north's mark of the first has no exam there. A regression | `Siblings` had merged the two, so the update cut the exam of both | `4-a-moved-mark-leaves-anothers-mark-in-its-exam` |
| North moves an exam to another code, and the echo gives its title to that course's other exams. A regression | A restated title counts as a corrected one | `4-a-moved-exam-retitles-no-other-exam` |
| Under a shortened key, a correction shows apart from its transaction, and a bad one holds others with it | Home logs the keys of many in one later transaction of its own | `2-a-correction-under-a-shortened-key-is-held-with-its-transaction`, `2-a-bad-correction-under-a-shortened-key-holds-no-other` |
| There an accepted delete does not reach home, and a correction of a laptop's row skips its campus | `StrayPatches` leaves out erasures, and reads the own log alone | `4-an-accepted-delete-finds-a-row-whose-key-was-shortened`, `4-a-correction-under-a-shortened-key-reaches-the-laptops-campus` |
| A host's exam of d496f29's time, whose course is no part of its key, leaves home with its held course | Not traced | none |

The fixes stay. Without them no correction of a title, of one of two marks or under a shortened key got through at all, and nothing said so.
