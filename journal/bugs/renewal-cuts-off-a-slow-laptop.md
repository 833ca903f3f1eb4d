# A renewal cut off a laptop on a slow line

**Found by** the test run of field laptops.

**Seen.** After certificates were renewed in a network of 300 peers, a laptop on a steady line of 128 kbit/s never linked again: "its handshake timed out".

**Cause.** The roster (278 kB) must arrive before a link is adopted, and a handshake had 15 s however many bytes were flowing.

**Fix.** An end that is reading a newer roster from a known neighbour starts its time-out again with each tick that has brought bytes, and pings the sender, which does the same.

**Left.** The roster is still one message, so one connection has to last as long as that takes.

**Test.** `PoorLinesTest.aRenewalThatTakesLongOnASlowLineStillArrives`.
