# A replaced peer kept its old tokens

**Found by** the test run of guards. West was down during `revoke west --replace`. On its return, its old tokens still read and committed.

**Cause.** A revoked certificate was refused at the handshake, so only a peer whose link was up at the time was sent the roster that says so.

**Fix.** A connection with such a certificate is kept until its other end has confirmed the roster, and can carry nothing else. The roster holds no secret.

**Cost.** A revoked machine can fetch later rosters, which name the peers and their hosts, and can keep a connection for the 15 s of a handshake.

**Test.** `DeploymentTest.aPeerThatWasDownWhenItWasReplacedRefusesItsOldTokensOnItsReturn`.
