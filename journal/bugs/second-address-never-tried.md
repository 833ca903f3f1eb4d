# The second address of a name was never tried

**Found by** the test run of field laptops.

**Seen.** A laptop never reached a campus whose name had two addresses, of which the first refused calls.

**Cause.** Each attempt made one socket address of the name, which is always its first.

**Fix.** An attempt goes through all the addresses in turn (`Sockets.connect`).

**Test.** `PoorLinesTest.theNextAddressIsTriedIfTheFirstRefuses`.
