# A wave circled for a hundred laps with the code of a course

**Found by** a study of the surrogate week, with links that lag by up to a second.

**How it showed.** One sheet took 70 s and 1,146 messages, and its origin sealed nothing meanwhile. No row was wrong.

**Cause.** A support's route takes in that of its name, and exams read their course's name by the shortest route, whichever support spoke. A route that came and went changed all that they said, and the neighbour's copy of that changed it again.

**Fix.** A name goes by the route of the support that speaks. The first form did that for titles too, which could oscillate by itself; [the journal](../what-wakes-a-course.md) has both.

**Tests.** `CourseOnARingTest.anExamThatTakesAShortCutChangesNothingThatOthersSayOfItsCourse`: 351 writes beside 300 exams before the fix, against 71 beside 20. `aTitleThatComesAgainstTheSupportsComesToRest`: 123 claims with the first form, and 25 now.
