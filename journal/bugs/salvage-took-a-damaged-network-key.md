# `salvage` took a damaged `network.key`

**Found by** a tester who had not written the code.

**How it showed.** With one wrong bit it wrote broken references and said nothing. An empty file made it fail.

**Cause.** It took the first file of that name.

**Fix.** It passes over a key that cannot be read or fails its sum. With no sound one it takes a doubtful one, since the sum also covers `peer.key`: a first fix spurned such a key, which a tester caught. It then reads the folder's copy for SQL, and says what to check.

**Test.** `SalvageTest.aDamagedNetworkKeyIsPassedOver` and `alsoIfAllSecretsAreLost`.
