# A host's new number parted a student from her flat exam

**Found by** a tester of grading under faults, and then shown with no fault.

**How it showed.** Home and a host have ids, and a campus without a table of students had entered her exam. After the host's new number, the host lost the exam, and home kept it under a second, nameless student. Nothing was listed.

**Cause.** A home with ids stores its entry apart from the student that it gathers from flat exams, and they are one only by their number. A correction went back to one of the two. They parted, the exam lost her enrolment, and so the new number never reached the flat campus.

**Fix.** A new name goes back to both (`Destination.withNamesakes`).

**Test.** `scenarios/nested/a-hosts-new-number-takes-a-flat-campuses-exam-along`.
