# Retiring a live laptop during its campus's recovery lost its rows there

**Found by** a tester who had not written the code, as a lead.

**Cause.** The change began the recovery anew, and the retired laptop did not send its rows again.

**Fix.** `apply --keep-rows` changes nothing while a recovering peer has that neighbour's rows, and says to wait. A recovering peer that does not answer cannot warn.

**Test.** `RetirementTest`.
