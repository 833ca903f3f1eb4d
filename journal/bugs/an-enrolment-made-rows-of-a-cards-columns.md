# An enrolment made rows of a card's columns

**Found by** `crosswalk-lab shapes`, seed 428, as a regression of this round.

**How it showed.** A host typed a visitor's first resit on her card, and home gave the exam a new code. Both then had the exam twice, with the resit under the old code.

**Cause.** `RowColumns` asks whether two mappings are about two rows at the neighbour. It counted the enrolment and the student's campus, which only let exams through. So every column of the card stood for a row, and the resit was entered as a card of its own.

**Fix.** An atom that gives no values, beside one that does, is left out if it only tests a row that the others name.

**Test.** `4-a-visitors-first-resit-on-a-card-follows-her-exam`.
