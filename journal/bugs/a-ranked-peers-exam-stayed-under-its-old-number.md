# A ranked peer's exam stayed under its old number

**Found by** a tester who had not written the code.

**How it showed.** The new number was refused, or the exam went to the number's next owner.

**Cause.** The cascade is a correction of the key, and lost to the insert by rank.

**Fix.** A cascade, and an own correction of a key, count whatever the ranks.

**Test.** `4-a-ranked-peers-exam-follows-a-new-number`.
