# Deleting an address deleted the student

**Found by** the test run of plain use.

**How it showed.** North keeps the city on the student and accepts south's deletes. South has a table of addresses, and deleted one. The student was gone at both. The same befell a result when south deleted its oral part.

**Cause.** An erasure travelled by every rule whose head row stands for one body row, also if other body rows give the same head row.

**Fix.** `plan.Parts` finds the rules whose driver is only a part: it refers to the table of another writer of that row, or constants tell it from another row of its table, or another table gives other columns of the row.
Those do not carry erasures. Where one mapping joins the part with its whole, the whole is the driver.

**What failed.** Taking every pair of constants for parts would stop the delete of an oral mark that is a row of its own at both peers. So heads whose keys differ in a constant are left out.

**Cost.** A row that a peer keeps in parts alone can be deleted only at its origin. The value of a deleted part stays at the origin.

**Tests.** `4-deleting-a-part-leaves-the-whole`, `4-tables-that-are-alternatives-each-delete`.
