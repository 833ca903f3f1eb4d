# A pinned child moved to its own key

**Found by** random stories of a registrar on real peers, which began on ddbad5c7 and went on after an upgrade. 2 of 19 that passed a number on went wrong.

**Steps.** Campus a has ids for students, b has ids in all tables, and c goes by numbers. They form a triangle, and a student goes wherever she is enrolled.

1. Under ddbad5c7, a registers Ada as S1, and enrols her at all three. Host b corrects her number to S2.
2. All are upgraded.
3. In one transaction, a renumbers her to S3, and registers Bob as S2.

**How it showed.** Ada was gone at b. If she had an exam there, the transaction was held. With step 3 in two transactions, or without an upgrade, all was right.

**Cause.** A child that was entered under format 14 does not name its parent. So when b renumbered Ada, her enrolments came home as corrections of their keys: the reference, now spelled as the code of S2, and the campus too, with the value that it had.
In step 3, a pins such a reference to her id, so that it does not pass to Bob. The correction of the campus stayed. The enrolment then counted as moved to the key that it was stored under, and no mapping saw it, so her visits ended.

**Invariant.** A row is never moved to the key that it is stored under.

**Fix.** A pin also takes the other key columns of an own child that are corrected to their stored values. Only the events of a new transaction change, so stored rows mean what they did.
Letting old children name their parents would remove the echo itself, but would make an upgrade send every child again. That was not tried.

**A second story** had the same last step at the host: home b registers Ada, host a corrects her number, b ends her visit at c, and after the upgrade a passes the number on. Bob then had her id at b.
That fails on c8b53eb1, and was right before this fix. Which commit between them cured it was not traced.

**Wrong guess.** Two or three peers that only copy students and exams did not show it, in twelve variants. It took the enrolments.

**Test.** `UpgradePointTest.aNumberThatAHostGaveUnderFormat14PassesToANewcomer`. Each recording holds its scenario, and the disks that the lab of ddbad5c7 left, at seed 0, when it had played up to the line "The upgrade is here".
