# A new number was held for a foreign key, and not for the laptop that it waited for

**Found by** a tester who had not written the code.

**How it showed.** A laptop with two campuses entered an exam and went offline. One campus renumbered the student. The other held that as `foreign_key`, and without that key would have shown the exam twice.

**Cause.** The end of the old key counted as arrived, since the copy that was left had no value of the renumbering campus.

**Fix.** A move leaves a copy if its row is still under the old key, whoever entered it. It then waits for the absent peer, and names it.

**Test.** `2-a-new-number-waits-for-a-roaming-laptops-exam`.
