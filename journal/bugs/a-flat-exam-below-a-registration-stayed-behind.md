# A flat campus's exam stayed under her old number, below a registration

**Found by** a study's random terms on nested ids.

**How it showed.** A home with registrations had a student twice after her new number, if a campus without a table of students had examined her.

**Cause.** `FlatChildren` looked one level down from the student. There it found a registration that was only gathered, and not the grade that the flat campus had entered.

**Fix.** It goes on through gathered children, to the rows that somebody has entered.

**Test.** `scenarios/nested/a-flat-exam-below-a-registration-follows-her-new-number`.
