# An exam stated the course above its section

**Found by** `crosswalk-lab shapes`, seeds 3, 100, 116 and 265, as regressions of this round.

**How it showed.** A course's new code was refused as `unique`. After a section's move, or a department's new code, the tables were right and `status` named a mapping as stopped.

**Cause.** A head that only names a parent must never state it. `Cover` knew only the rows that a foreign key leads straight to. A composite key also spells the rows above those, so each exam sent a second, nameless course round the cycle.
In seed 116 the course that exams gather also repeated its reference to the department, with a note for the course itself, and that hid the real one. In seed 3 a resit gave its card such a note. The new name then went home as a move of the row, and was held.

**Fix.** `Ancestors` gives the references that a composite key implies, for covers and for namesakes. A head whose invented id stands in another's composite key is a parent. A reference with a note for its own row follows whatever that row refers to (`Inheritance`). Looking for an equal reference with the right note cured seed 116, and not seed 3.

**Tests.** `a-moved-section-leaves-its-new-course-alone`, `a-resit-on-a-card-follows-its-courses-new-code-round-a-ring`, `a-department-is-recoded-where-only-grades-go-back` and `a-course-is-recoded-within-a-peer-whose-terms-travel-with-sections`.
