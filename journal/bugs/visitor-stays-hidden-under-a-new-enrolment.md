# A deleted visitor stayed hidden under a new enrolment (open)

**Found by** a test run of a term's work.

**How it shows.** South deletes a visitor, and north ends her enrolment. When north enrols her again she stays hidden, and sheets with her exams are held. Undoing the delete cures it.

**Cause.** Her row's source is the student's insert under every enrolment, and the marker cuts that source for good.

**Options, not built.** Sparing derivations that are born after the marker would bring a deleted row back whenever a joined cell changes or a placeholder is bound.
A marker would have to lapse once its fact has stopped arriving by every route. That is a verdict on an absence, which a late transaction can overturn, and markers have no versions.
A fact could instead name the latest insert among the rows that let it through, and a marker spare what is later than itself. Each path through other enrolments would then give another fact, and a course that is stated anew would bring back deleted exams.

**Tried in 1c141d50, and taken back.** The derivation names that insert, and the fact does not, as for [a gathered row](a-repeated-insert-stayed-behind-a-delete.md). A marker spares a derivation whose guard was inserted later than itself (`Rule.renews`).
Only a guard counts that gives the head nothing and of which a row has at most one, so a new one means that the row has had a break. Markers that are stored keep their reach (`Marker.Reach.OF_ROW` is new).

**What it showed besides.** A spared fact did not linger behind a held end, since admission asked only whether a marker was aimed at it. So once a deleted course had come back with a new exam, and that was deleted,
the host's own exam in it was held and vanished. Only markers from a spell's start on count now.

**Why it went.** A new insert of the guard need not mean a break. The test run of fixes had a laptop enter an enrolment that its campus had all along, and the host's delete and override were taken back in silence. That loses an edit, where the bug only keeps one in force.

It had also left hidden a row with a foreign key, one behind a relay, and one under a guard of which it can have many.
`4-a-visitors-exam-comes-back-with-a-new-enrolment`.

**Tests.** `4-a-visitor-comes-back-with-a-new-enrolment` is a known gap. `4-a-second-support-takes-back-no-override` has what a cure must keep.
