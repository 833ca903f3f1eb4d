# A peer that was put back after the upgrade never connected

**Found by** a tester who had not written the code.

**How it showed.** Its campus hung up on its frames.

**Cause.** Its old stamps got another origin's number, since the first edition lacks it.

**Fix.** They get its own. **Still open:** its old corrections of others' rows find no row, since its mappings count as new.

**Test.** Two in `ConversionTest`, of which one is expected to fail.
