# A bundle took options and editions of its own

**Found by** a tester who had not written the code.

**How it showed.** `apply --keep-rows` in a bundle said that rows stay which the edition drops. With a second peer's read-token, a bundle made an edition, and was cut off.

**Cause.** The option was not compared with the edition. Any folder in `secrets/` counted as a peer's credentials.

**Fix.** The first is refused, and only folders with keys count.

**Test.** Two in `AppliedEditionsTest`.
