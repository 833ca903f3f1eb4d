# A transaction showed without the delete that an absent laptop had to accept

**Found by** a tester who had not written the code.

**How it showed.** A laptop entered an exam and went offline. A neighbour, whose deletes it accepts, moved that exam, and the campus showed it under both students. After a delete, a newcomer had the deleted student's exam, and deleting him there was lost.

**Cause.** Only a row's origin turns an accepted delete into an end, and no wave waited for a laptop.

**Fix.** A wave waits for a laptop that may accept one of its deletes (`AcceptedDeletes`), and is listed as waiting for it. Later transactions under that key wait too. The campus's own deletes, which are all that a laptop accepts by default, wait for nothing.

**Test.** `2-a-moved-exam-waits-for-the-laptop-that-entered-it` and `2-a-newcomer-waits-with-a-delete-that-a-laptop-must-accept`.

**What the wait brought.** A tester found that a waiting NULL also held up its student's new exams, which is mended (`5-a-null-that-waits-for-a-laptop-holds-no-new-exam-up`). And the campus now shows the deleted student for as long as the laptop is away, so what it enters for her meanwhile can land on her number's next owner. That is open: `4-an-exam-of-a-student-whose-delete-waits-is-not-her-successors`.
