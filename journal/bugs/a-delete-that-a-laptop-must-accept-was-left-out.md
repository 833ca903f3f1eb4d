# Open: a transaction shows without the delete that an absent laptop has to accept

**Found by** a tester who had not written the code.

**How it showed.** A laptop entered an exam and went offline. A neighbour, whose deletes it accepts, moved that exam, and the campus showed it under both students. After a delete, a newcomer had the deleted student's exam, and deleting him there was lost.

**Cause.** Only a row's origin turns an accepted delete into an end, and no wave waited for a laptop.

**A fix that was undone.** In 5c24ef32 a wave waited for a laptop that may accept one of its deletes. A tester found that the campus then showed the deleted student for as long as the laptop was away, so what it entered for her meanwhile landed on her number's next owner, for good. That was no better. The wait needs a child to name its parent's birth in that case too.

**Test.** `2-a-moved-exam-waits-for-the-laptop-that-entered-it` and `2-a-newcomer-waits-with-a-delete-that-a-laptop-must-accept` are expected to fail.
