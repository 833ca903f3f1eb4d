# A self-reference kept a triangle busy

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** Replacing a person who is her own boss took three peers 27 s.

**Cause.** The head that names her boss counted as a recursion. Its deduction outlived the deleted person by a round, and lent her birth to the newcomer. Two peers then swapped the two births until the last round, which a recursion puts very late.

**Fix.** A bare parent of its child's own table, which is made from a reference, finds no new row. The transaction takes 7 steps.

**What failed.** A study let a newcomer keep its birth, which made a like history take 37 s.

**Tests.** `5-replacing-a-person-who-is-her-own-boss-comes-to-rest`.
