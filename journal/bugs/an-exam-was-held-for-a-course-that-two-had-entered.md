# An exam was held for a course that two campuses had entered

**Found by** a study of visits, in a random term.

**How it showed.** After nine plain transactions on a ring, a campus held an enrolment for good, since its exam's course "would be another row".

**Cause.** The end of a visit took one campus's entry of the course away, and the other's took over in the same transaction. `PassedKeys` took that transaction's origin for one who had passed the code on.

**Fix.** It must have entered the holder, or the holder must have moved, or a value must tell the two apart.

**Tests.** `lab/terms/an-exam-returns-to-a-course-that-two-have-entered.term`.
