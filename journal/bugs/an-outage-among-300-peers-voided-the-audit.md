# With campuses offline and a hub killed, exams were neither shown nor listed, and students had no name

**Found by** the audit of `week --peers 300 --offline 5 --kill-hub`, in every run under format 11.

| finding | cause | fix, in format 12 | test |
|---|---|---|---|
| A new grade was neither shown nor listed, though no absent campus lay on its way | It had [passed an enrolment](a-step-did-not-name-a-corrected-insert.md), and came in that one's wave, which waited. Its own wave had nothing for that campus | A transaction waits with the wave that has carried it (`Arrival.carriesLaterEdit`) | `2-an-exam-is-listed-with-the-enrolment-that-has-carried-it` |
| A student's name was a placeholder, and became real in a step that named no write of it | Her enrolment there waited, since it brings her earlier one, of a sheet that was stuck. Nothing of it was stuck itself, so her next exam did not say that it rests on it. That exam showed, with the student whom it only names | An exam waits with the wave that has opened its guard (`Arrival.needGuard`) | `2-an-exam-brings-no-nameless-student-ahead-of-her-enrolment` |

Only the printed findings were kept. In them both nameless students enrol twice. Each scenario shows its finding under format 11, and passes under format 12, with which one run of 300 peers had no finding in 284,751 deliveries.

The second fix covered only enrolments that name a campus. [Other joins](a-row-showed-that-a-waiting-transaction-had-let-through.md) had the same fault.
