# A peer that was put back after the upgrade never connected

**Found by** a tester who had not written the code.

**How it showed.** Its campus hung up on its frames.

**Cause.** Its old stamps got another origin's number, since the first edition lacks it.

**Fix.** They get its own. Its old corrections had found no row, since its mappings count as new. Such a one now goes to the older row that an edition first brings under its key (`KeyedEdit.addressedTo`).

**Test.** Two in `ConversionTest`.
