# An update stored placeholders that never fill

**Found by** the test run of clients. `SET grade = CASE WHEN course >= 900 THEN grade + 1 ELSE grade END` replaced real grades by placeholders while `course` was one. They stayed unknown when the course got its id.

**Cause.** A query gives a hash for what it computes from a placeholder. Nothing can bind that, and the shell stored it like any value.

**Fix.** Such a hash ends in 48 fixed bits, and `UPDATE` and `INSERT` refuse it. Other placeholders can still be copied. The HTTP API does not check what a client of its own sends back.

**Cost.** One such row refuses the whole statement.

**Test.** `ComputedPlaceholderTest`.
