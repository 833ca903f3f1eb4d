# A remark kept its exam's course under the old code

**Found by** a tester with schemas of three levels, in two stories that 518cc288 passes by luck.

**How it showed.** After a new number and then a new code, home had a second course under the old code, and held its own transaction. Or it held a host's second new code for a department.

**Cause.** A head that only names a parent never states it. That held for a row's own parents only. A remark's mapping also has heads for the exam's student and course, only to name the exam's id, and those were gathered as rows.
And a cascade takes two rounds for each level, so a remark could speak while its exam had moved on. It then stated that exam itself, under its old key.

**Fix.** A head that only names the id of a covered head is covered with it (`Cover.withThoseOfItsChildren`). A child whose parent lives under another key states no parent (`NamedParent.isAboutToFollow`).

**Test.** `scenarios/nested/a-hosts-remark-follows-a-new-number-and-a-new-code` and `two-hosts-recode-a-department-in-turn`.
