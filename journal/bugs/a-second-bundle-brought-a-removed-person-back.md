# A second bundle brought a removed person back

**Found by** a tester who had not written the code. It had the people of long ago if the first was made while the peer ran.

**Cause.** Such a first bundle left no mark.

**Fix.** Every bundle leaves one.

**Test.** `UserCommandTest.aSecondBundleHasNoPeopleAlthoughTheFirstWasOfARunningPeer`.
