# A deleted visitor stays hidden under a new enrolment

**Found by** a tester of a term's work. **Open.**

**How it shows.** South deletes a visitor, and north ends her enrolment. When north enrols her again she stays hidden, and sheets with her exams are held. Undoing the delete cures it.

**Cause.** Her row's source is the student's insert under every enrolment, and the marker cuts that source for good.

**Options, none built.** Sparing derivations that are born after the marker would bring a deleted row back whenever a joined cell changes or a placeholder is bound.
A marker would have to lapse once its fact has stopped arriving by every route. That is a verdict on an absence, which a late transaction can overturn, and markers have no versions.
A fact could instead name the latest insert among the rows that let it through, and a marker spare what is later than itself. Each path through other enrolments would then give another fact, and a course that is stated anew would bring back deleted exams.

**Test.** `4-a-visitor-comes-back-with-a-new-enrolment`, a known gap.
