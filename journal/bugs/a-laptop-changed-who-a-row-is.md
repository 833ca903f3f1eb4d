# A new laptop changed which UNIQUE rule says who a row is

**Found by** the test run of operations. d496f29 is right.

**How it showed.** North's exams give south a person by her address, and her number is unknown. Once south had a laptop, north's transaction was held as `unique`, and its exams left south.

**Invariant.** A copy of a table says nothing new of who its rows are.

**Cause.** Where no rule names the ids, the first of several that one mapping gives says who a row is. The laptop's copy gives them all, so the number did, and the address no longer made the exams' placeholders one.

**Wrong guess.** That placeholders were renamed, and that `laptop` lacked the check for that. They keep their names, and the same happened with a laptop that was there from the start.

**Fix.** A rule goes on making rows one if it is all that the inventing mappings give, here or where the ids are copied from (`Identities`).

**Cost.** None measured.

**Test.** `3-a-laptop-does-not-change-who-a-row-is`.
