# Clearing a corrected value brought the first one back at its origin

**Found by** the test run of plain use.

**How it showed.** A laptop corrected a 3 to 5 and then cleared it. The campus, which accepts its deletes, showed 3.

**Cause.** Erasures were aimed only at values that were on. The 3 had been cut by a marker that does not travel.

**Fix.** A NULL also erases the values of other origins that still arrive, and that only this peer's markers keep out of the cell.

**Cost.** Clearing a value reads the row's archive, at peers whose deletes somebody accepts.

**Test.** `4-accepted-deletes-after-corrections`.
