# A transaction showed without the delete that an absent laptop had to accept

**Found by** a tester who had not written the code.

**How it showed.** A laptop entered an exam and went offline. A neighbour, whose deletes it accepts, moved that exam, and the campus showed it under both students. After a delete, a newcomer had the deleted student's exam, and deleting him there was lost.

**Cause.** Only a row's origin turns an accepted delete into an end, and no wave waited for a laptop.

**Fix.** A wave waits for a laptop that may accept one of its deletes (`AcceptedDeletes`).

That alone was tried in 5c24ef32, and undone. The campus then shows the deleted student for as long as the laptop is away, and what it entered for her showed with her number's next owner at the peer that had deleted her.
An absent campus had the same effect. So wherever she has gone, another origin's wave that writes under her key, or refers to it, now waits too (`StaleRows`). Once the delete is accepted, the usual rules apply: the correction is an orphan, and the exam is held.
With ids it was not, since the newcomer has her name and not her key. Both rules now look for her by her name too.

**Test.** `2-a-moved-exam-waits-for-the-laptop-that-entered-it`, `2-a-newcomer-waits-with-a-delete-that-a-laptop-must-accept`, and the scenarios named `4-*-whose-delete-waits-*`.
