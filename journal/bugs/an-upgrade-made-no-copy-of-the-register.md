# An upgrade made no copy of the register

**Found by** the test run of the operator's tools.

**Symptom.** After an upgrade, an older `secrets/` still gave a laptop second keys, although the changelog said that `.issued` stops that.

**Cause.** The file was written only when credentials were made or renewed. A network whose peers all had theirs went without it.

**Fix.** A start beside the authority writes it if it is missing.

**Test.** `IssuerTest.aStartMakesTheCopyOfTheRegisterThatAnEarlierReleaseDidNot`.
