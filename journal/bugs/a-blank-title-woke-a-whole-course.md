# A blank title woke all exams of a course, twice

**Found by** counting what wakes the speakers of grading week.

**How it showed.** The first exam of a course that went round a ring cost as much as that course had exams, at every peer that had them. No row was wrong.

**Cause.** The exam reached the ring's last campus first by the mapping for corrections, which gives only the course's code. That campus sent a placeholder for the title home, until the real one had come round. It could never win, but counted as a change of the course, and as its latest insert.

**Fix.** A blank beside an entered value is no news, in a return or in a gathered support (`Seniority`), and says nothing new of its row (`Image.Witness.latest`).

**Test.** `CourseOnARingTest.aBlankThatComesHomeWakesNoExam`.
