# Open: a rewrite of numbers wipes unshared columns

**Found by** a tester who had not written the code.

**How it showed.** An attached database shifted its students' `UNIQUE` numbers with `ALTER ... USING`, and then edited one. Another student's unshared account at the other campus was wiped, and not set aside. 5f680421 got this right.

**Cause.** Not traced. A comparison pairs rows by those numbers, which the log has not seen change.

**Fix.** None yet. Pairing by key, which it replaced, overwrote other people after a reload.

**Test.** None yet.
