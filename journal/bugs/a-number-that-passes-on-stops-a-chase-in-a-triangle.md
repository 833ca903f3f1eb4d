# Open: a number that passes on stops a chase in a triangle

**Found by** `one-database`.

**How it showed.** The tables were right, but `status` named a mapping.

**Cause.** An own exam follows the number in the hop in which the other's copy still has it. The two are one by their names, and exchange values until the chase is stopped.

**Fix.** None yet.

**Test.** The history `a-number-passes-on-in-a-triangle-above-two-campuses-exams` is a known gap.
