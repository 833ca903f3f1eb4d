# A regrade misses an exam that was moved by its key

**Found by** a tester who had not written the code.

**How it showed.** A campus gives a laptop's exam to another student by updating its key. The laptop's offline regrade is lost, and not listed.

**Cause.** The new key made a row of a new birth with values of a new age, and the origin accepted the delete of the old one. An own update of a deleted row was never listed.

**Fix.** Where the origin accepts the delete, the new row keeps the birth and the ages, so late edits follow it. In triangles that kept cleared grades and mixed names, so it is done only for a row with one route, of which only the key changes. Elsewhere an unseen earlier regrade is still lost. An own update that comes after an accepted delete and finds no such row is an orphan.

**Test.** `4-a-laptop-regrades-an-exam-that-its-campus-has-given-to-another-student`, `4-a-laptop-regrades-an-exam-before-its-campus-gives-it-to-another-student`, `4-a-regrade-of-an-own-exam-that-another-has-deleted-is-listed`.
