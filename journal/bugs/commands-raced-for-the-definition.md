# Commands that overlapped overwrote each other, or went by two readings of the folder

**Found by.** The test run of the operator's tools

**How it showed.** Two `laptop` commands both succeeded, and one laptop was not in force. A peer that started while a file was saved ran the old
definition, and reported the new one.

**Cause.** Nothing locked `.applied`, and the folder was parsed once and read again for its digest.

**Fix.** Whoever replaces `.applied` takes a lock and looks again. The texts that are parsed are those that are put into force.

**Test.** `OverlappingCommandsTest.laptopsThatAreAddedAtOnceAreAllInForce`
