# Two mappings between the same tables were taken for one

**Found by** a tester who had not written the code.

**How it showed.** Dropping the remarks' way home took corrected grades too. The preview counted no row beside a second mapping.

**Cause.** `Ways` knew only tables.

**Fix.** It knows the columns of each text. A route names no mapping, so in doubt a correction stays, and the preview says "at most".

**Test.** `CorrectionsAtHomeTest` and `RemovedByAnEditionTest`.
