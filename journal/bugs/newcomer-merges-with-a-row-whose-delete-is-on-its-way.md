# A row took the values of its key's last owner in a triangle

- **Found by** a tester who had not written the code.
- **How it showed.** An exam without a grade got another's, and a student got a deleted one's name.
- **Cause.** The third peer still had the old row from its origin, which had yet to accept the delete. The two were one for a few rounds, and the mixture went round.
- **Fix.** A delete that the origin accepts displaces the old row as soon as a newcomer has its key (`Transition.displaceDeleted`).
- **Test.** `4-a-moved-exam-without-a-grade-*`, `4-a-hosts-student-takes-nothing-*`, `a-third-campus-replaces-a-student-in-a-triangle`
