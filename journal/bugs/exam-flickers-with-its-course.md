# An exam flickered with another exam of its course

**Found by** the audit of storms, in about one of 200.

**Seen.** While many links were cut, a grade vanished for some steps (storm 11000332), or a deleted exam came back because its delete was held again for the course's foreign key (13000994, in small pieces).

**Cause.** An exam can borrow its course from another exam at a relay, and then rests on that. When the other is corrected or deleted, the end can reach a reader by a short route while the replacement is stuck.
`Losses` knew this, but only for the transaction that makes the end, and only among the rows that it had brought itself. Dumps of all peers at the wrong step showed two more ways:

- The end came with a later transaction, an enrolment that brought the other exam's history. That one had no stuck part.
- The delete had shown, rightly. Then the borrower came, with a course that had already ended there.

**Wrong guess.** The storms were put down to the guess that a stuck exam does not concern other students, since both passed when every peer waited for every stuck exam.
That only made the transactions wait for something else: the delete would still have been excused.

**Fix.** A transaction waits for another's stuck part if it brings that one's end, or brings what that has ended, and nothing replaces the loss. A parent that goes while a child which has brought it stays is such a loss, whatever its route.

**Cost.** While any claim is open, each transaction's rows are searched for ends once before it shows. `OutageTest` stays under its 10%.

**Tests.** The scenario `2-a-late-exam-brings-no-deleted-one-back`, and the two storms in `StormTest`.
