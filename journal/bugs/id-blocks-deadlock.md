# Generated ids could stop a peer for good

**Found by.** The test run of the API.

**Symptom.** A large transaction with generated ids, beside a client that reserved some, ended all answers.

**Cause.** `IdBlocks.take` read the store while it held its lock. Large work may pause in a read, and the only thread that can resume it then waited for that lock.

**Fix.** The lock covers only the counter. No other class of the core has one.

**Test.** `IdBlocksTest`.
