# Open: one number filled in many tables stalls a peer

**Found by** a tester who had not written the code.

**How it showed.** With invented ids filled with 1 in 29 tables, a commit of one row took 11 s.

**Cause.** Bindings are indexed by value alone. `Binding.spellings`, `clash` and `owner` each go through the fills of that value in all tables.

**Fix.** None yet. Skipping other tables' rivals in `clash` was tried: three times the tables still cost 38 times the work, so it was taken out. The index needs the table.

**Test.** `EqualFillsTest` is expected to fail.
