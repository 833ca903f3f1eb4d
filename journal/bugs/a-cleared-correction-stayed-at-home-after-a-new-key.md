# A cleared correction stayed at home after a new key

**Found by** a tester who had not written the code.

**How it showed.** The host's NULL no longer took it back.

**Cause.** The ghost under the old key went on sending the correction home.

**Fix.** A ghost sends only the corrections that its heir still has (`Ghosts.asItsHeirHasIt`), and a return moves on with its home (`News.formerHomes`). See [new keys](../new-keys.md).

**Test.** `lab/histories/a-null-takes-back-a-correction-after-a-new-code.history`
