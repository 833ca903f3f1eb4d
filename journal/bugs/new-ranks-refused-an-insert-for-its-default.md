# New ranks refused an accepted insert for its default

**Found by** `crosswalk-lab rights`, seed 31.

**How it showed.** A campus changed its ranks, and then listed transactions of a limited laptop as forbidden which it had accepted before.

**Cause.** A verdict remembers a hash of what the laptop has sent. The insert had left a column out, since the row that it joined had a value there. Under the new ranks it joined another row, and was sent again with its default spelled out. That hash was unknown, so the insert was judged afresh, on a past that the laptop had never seen.

**Fix.** A change is also known by its hash without defaults (`LaptopRights.withoutDefaults`). Only a declared default is left out, so an altered laptop gains nothing. Logged verdicts keep their hashes.

**Test.** `FacultyTest.newRanksRefuseNoInsertThatThenSpellsOutItsDefault`.
