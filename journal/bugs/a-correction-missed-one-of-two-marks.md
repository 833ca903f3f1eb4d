# A correction missed one of two marks

**Found by** a test run of placeholders.

**How it showed.** South enters a written and an oral mark as two rows, which north keeps in one. North's correction of either never showed at south.

**Cause.** The way back invents an id for each mark. Where one id is invented on a cycle, the row that it came from is recognised. Two inventions from one row were taken for two new things, so the patch stayed under a placeholder with no row.

**Fix.** If constants tell the invented rows apart, a row with a real id and those constants offers its id to that placeholder (`plan.Siblings`). Naming the placeholders by those columns would do the same, but would rename stored ones.

**Cost.** An own mark and a derived one of the same exam and kind are now one row. Of two own ones, a correction goes to the earlier, as it does with one invented id.

**Tests.** `4-a-correction-finds-one-of-two-marks`. Open: `4-a-correction-finds-the-later-of-two-written-marks`.
