# A newcomer's grade entered the former owner's exam

**Found by** a tester who had not written the code.

**How it showed.** A campus held a student's delete and her successor's registration, but showed his grade as hers.

**Cause.** A child of a held newcomer was looked for only where a reference changed, and the two exams have one key.

**Fix.** Every written child is looked at while there are holds.

**Test.** `2-a-newcomers-grade-does-not-enter-the-former-owners-exam`.
