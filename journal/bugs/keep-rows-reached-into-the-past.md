# `--keep-rows` reached into the past

**Found by** a tester who had not written the code.

**How it showed.** What came between the `apply` in the main folder and that in a bundle was taken back.

**Cause.** Only an addition was dated by the moment at which its source took it.

**Fix.** A removal that keeps rows is dated so too. That goes for a mapping within one peer as well. A recovery runs those while it reads its log, so it first collects all such dates.

**Test.** `KeptRowsTest`.
