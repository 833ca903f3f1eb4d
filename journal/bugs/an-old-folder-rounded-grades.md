# An old folder rounded grades

**Found by** a tester who had not written the code.

**Seen.** After a column was widened, a clerk's `sql` stored 6.30 for 6.25, and her update of a 7.25 failed after 30 s.

**Cause.** The commands fitted values to the schema in her copy of the folder.

**Fix.** `ColumnsInForce` takes types, defaults and `NOT NULL` from the peer: once for a command, and for each transaction of a shell. Refusing a folder that differs would also have stopped an operator who has edited the schema and not yet applied it.

**Test.** `OutdatedFolderTest.valuesAreFittedToThePeersColumns`.
