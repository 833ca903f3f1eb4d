# A full disk answered a committed request with a 507

**Found by.** The test run of power cuts and starts

**How it showed.** A client that resent its id was told that the grade was not saved.

**Cause.** The refusal came before the id was looked up.

**Fix.** The id is looked up first, which writes nothing.

**Test.** `DurableCommandsTest.aFullDiskStillRepeatsAFirstAnswer`
