# Open: a long run ends with wrong holds

**Found by** `serial`.

**How it showed.** `serial --only 4211 --edits 100` ends with holds to which the oracle objects. 5f680421 passes it.

**Cause.** Not traced. It came with be103672.

**Fix.** None yet.

**Test.** Only that command.
