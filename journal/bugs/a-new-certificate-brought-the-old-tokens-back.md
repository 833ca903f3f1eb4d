# A new certificate brought the old tokens back

**Found by** `DeploymentTest`, which failed in one of five runs of the whole suite. A replaced peer had its new files copied to it one by one, and its old token got a 200.

**Cause.** A replaced peer refused all tokens only while its certificate was the revoked one. If it looked at its files between the new certificate and the new tokens, the old ones worked again until it next looked. An operator who copied only the key and the certificate kept them for good.

**Fix.** The tokens that a peer has when it hears that it is replaced stay refused.

**Left.** That is remembered only while the process runs. A peer that is given a new token before it hears, and the rest later, refuses that token until it is restarted.

**Test.** `IssuerTest.aNewCertificateThatComesBeforeTheNewTokensBringsNoOldOneBack`.
