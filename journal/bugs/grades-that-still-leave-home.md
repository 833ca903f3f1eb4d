# Grades that still leave home

**Found by** a test run of the fixes of corrections, on real peers. The scripts were lost, so the scenarios were rebuilt from their names. All are open, and known gaps.

| what happens | cause | scenario |
|---|---|---|
| A corrected mark that has a table of its own leaves home with the enrolment | `PatchRules` repeats only the cells of the row that the head stands for, or of its parents | `4-a-mark-in-its-own-table-stays-at-home` |
| So does a correction whose way back tests a status, or an enrolment | What a filter or a guard reads is not recalled | `4-a-grade-stays-at-home-though-the-way-back-tests-its-status`, `4-a-grade-stays-at-home-though-the-way-back-goes-by-enrolments` |
| A correction or a host's exam leaves home with its course, if an exam need not have one | `Narrowing` leaves out a parent only under a `NOT NULL` foreign key | `4-a-grade-stays-at-home-though-its-course-may-be-null` |
| A host's exam leaves home if the host has a laptop | The laptop's `UNIQUE` rule gives the student a second placeholder. She is recalled under the one that shows, the exam is logged under the other, and their binding ends with the enrolment | `1-a-hosts-exam-stays-at-home-though-the-host-has-a-laptop` |
| A laptop clears a corrected grade, and home has the older one again | The laptop erases only what it sees | `4-a-laptops-null-brings-back-no-grade-from-before-the-appeal` |

## The attempt

It had four parts:

- a repetition that is driven by the mark, for patches that name a row which was entered as a whole;
- a repetition that recalls filtered cells as current facts, so that another status takes the grade back for good;
- a parent under a nullable foreign key is left out, and the key must still not be NULL;
- current facts are logged under the placeholders that their edit is spelt with.

The scenarios of the mark, the status, the optional course and the host's laptop then passed in virtual time. But `4-a-correction-that-a-relay-holds` and `5-a-move-to-a-parent-without-an-id-arrives` failed.
Both have a nullable foreign key, so the third part is the suspect. That was not traced, the simulator was not run on it, and none of it is in the product.

It did not help a mark without a foreign key to its exam, or an exam that was entered on the laptop. Nothing was built for the laptop's NULL, or for the way back by enrolments:
the host cannot tell a guard that was withdrawn at home from one whose copy has ended with the visit.
