# A second move, or one with no way home, was lost

**Found by** a tester of that day's fixes.

**How it showed.** An exam that was moved and moved back vanished at a home with ids. A third move brought a former course back. A move that did not get home went with the student's next number.

**Cause.** Moves had become corrections of a key, and those had only met parents, and exams with a way home.

**Fix.** The receiver decides whether a key is new, only the row with the whole key sends it, and a move holds while its source leaves that column alone. See [the design](../what-an-author-saw.md).

**Test.** `4-an-exam-is-moved-and-moved-back-from-a-home-with-ids`, `4-a-third-move-brings-no-former-course-back`, `4-a-move-with-no-way-back-*`, `4-an-undone-move-on-a-ring-leaves-anothers-move`, `4-a-flat-hosts-move-to-another-student-gets-home`
