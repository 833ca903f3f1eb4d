# A test's laptop took another test's port

**Found by** a full run of the tests.

**How it showed.** `AddedLaptopTest` failed once with "Address already in use".

**Cause.** Without `--api` a laptop gets a port next to those of its network, and that belongs to another JVM of the test run.

**Fix.** The test gives it one of its own.

**Test.** `AddedLaptopTest`
