# `status` and `restore` left a step unsaid

**Found by** a tester who had not written the code.

**How it showed.** In the folder that made the bundles, `status` did not say that all peers still ran an older definition. After the folder of `up` was lost, `restore` made that a peer's own, which `up` refused.

**Cause.** `status` compared the peers only with each other. `restore` cannot tell what a missing folder was for.

**Fix.** `status` also compares them with the folder's last edition. `restore` says what `up` needs, unless the folder has the peer's name.

**Test.** `OperatorsHintsTest`.
