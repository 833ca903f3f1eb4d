# A narrower way out undid accepted deletes

**Found by** a tester who had not written the code.

**How it showed.** A laptop's filter changed, and at its campus deleted students and cleared cells were back.

**Cause.** Only corrections were kept at home.

**Fix.** `KeptErasures` logs accepted deletes and NULLs too.

**Test.** `CorrectionsAtHomeTest.soDoAnAcceptedDeleteAndAnAcceptedNull`.
