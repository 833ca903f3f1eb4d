# A hold gave an old reason

**Found by** a tester who had not written the code.

**Seen.** An 11 that south refuses was corrected to 12, and south still spoke of the 11. A hold behind another did not name it. A regrade whose origin died before its seal was listed under `student`, as if no row had come.

**Cause.** A hold is stored with its first fault, and a wait without a notice was listed under the peer's first table.

**Fix.** `PresentReasons` words a hold when it is listed, from the row as it would now be. Nothing that is stored changes.

**Test.** `ConsoleExplainsTest.aHoldGivesItsPresentReason`, `UnsealedHoldTest`.
