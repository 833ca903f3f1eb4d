# Money of another locale grew a hundredfold

**Found by** following a lead of a tester who had not written the code. An arriving `12,50` became `$1,250.00`.

**Cause.** `money` travels as text, and PostgreSQL passes over its own mark for thousands wherever that stands.

**Fix.** An amount with another decimal mark than the database's is held.

**Test.** `AttachedOdditiesTest.moneyWithAnotherDecimalMarkIsHeld`.
