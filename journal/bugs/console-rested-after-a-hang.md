# A console page stayed old for minutes after one request had hung

**Found by.** The test run of the clients, from the code.

**Symptom.** The bar said that all was well meanwhile.

**Cause.** A slow load is followed by a pause four times as long, and a wait in vain counted as one.

**Fix.** A load that got no answer is tried again at once.

**Test.** `ConsoleAfterFaultsTest`.
