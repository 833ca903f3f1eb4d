# An own delete hid a row that it never saw

**Found by** a tester who had not written the code.

**How it showed.** A campus mistyped a number and corrected it. A student whom its laptop had registered offline under that number never showed there.

**Cause.** A delete ended all births of the row under its key, and the two inserts were one row by their stamps.

**Fix.** The log says when its author saw only the own row. The delete then ends only that.

**Test.** `1-an-own-delete-spares-a-row-that-it-never-saw`.
