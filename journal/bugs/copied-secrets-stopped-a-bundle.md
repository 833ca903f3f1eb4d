# A copy of its secrets stopped a bundle from starting

**Found by.** The test run of the operator's tools.

**Symptom.** After `revoke --replace` and the copy that it asks for, `up` on the laptop started nothing, and succeeded.

**Cause.** A regression. The mark that a peer runs from a bundle lies among its secrets, and was heeded in the bundle too.

**Fix.** A bundle ignores it.

**Test.** `StartsTest`.
