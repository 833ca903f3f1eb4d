# A new number erased her exams where grades hang on registrations or sections

**Found by** a tester who played a term on ordinary student systems, in seven scripts. A study then traced all seven to one cause: 65 of its 300 random terms went wrong, and 33 lost a grade.

**How it showed.** One update of a number or a code took her exams from the host, or a grade from her home, with no fault. Nothing need be held, and `arrived` exited with 0. It could also blank a value, hold an own transaction for good, or send every exam of the term round again and again.

**Cause.** A reference carries the births of the parent that its author saw, and following it is no edit. For grade → registration → student, `Inheritance.fromParent` tested the student against the note of the first reference, which names the registration. That never matched, so the new number went out as an edit of the exam's reference. `Translation` also dropped the note from each gathered registration or section. The echo then counted as a new choice, supported a second registration at the source, and went round until the chase was stopped.

**Fix.** A name is the reference that leads straight to its row, at any depth. It takes the note of the last link, and a gathered row keeps the notes of its links.

**Test.** The scenarios in `scenarios/nested`, first of all `a-new-number-at-home-keeps-her-exams-at-the-host`.
