# A revoked laptop still counted as a second disk

**Found by.** The test run of power cuts and starts

**How it showed.** The only copy of a campus's exams was on a stolen laptop. `on_one_disk` stayed 0, and the campus's lost disk took them.

**Cause.** The engine never heard of revocations.

**Fix.** It is told which key the roster lists for each neighbour. When a revocation comes with a neighbour's key gone or changed, the whole log is
deposited again. Confirmations now count deposits, since a clock would confirm one that is sent a second time too early.

**Cost.** The revoked peer's neighbours send their logs again before their next messages.

**Test.** `KeepersTest.whatARevokedNeighbourKeptIsLeftWithAnother`
