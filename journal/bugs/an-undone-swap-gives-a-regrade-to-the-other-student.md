# Open: an undone swap gives a regrade to the other student

**Found by** a tester who had not written the code.

**How it showed.** A host swapped two visitors' numbers, home regraded one of them, and the host undid the swap. The regrade ended in the other student's exam, everywhere.

**Cause.** Not traced. The swap enters the host's copies over home's rows under the same keys, and the regrade probably attaches to the row beneath.

**Fix.** None tried.

**Test.** `4-an-undone-swap-leaves-a-regrade-with-its-student` is expected to fail.
