# A limited laptop's move sends values to another

**Found by** `SemesterTest`, seed 41083, once a move had become a correction.

**How it showed.** A limited laptop moved an exam to the key of one that its campus had hidden. A second laptop was sent three values of the two exams, which its rights never select.

**Cause.** As a correction the move makes the two exams one. A campus enters such an exam anew (`TakeOvers.noteHiddenHolders`), but a laptop may not know of the hidden row. This is read from the seed's story; the way of the values was not traced.

**Fix.** An exam's move on any laptop is a delete and an insert, as at 518cc288. That is a retreat: such an exam is not the same exam, and `OtherSchemasOfLaptopsTest.itCanCorrectAKeyAlthoughItLacksAColumn` is expected to fail again.

**What failed.** With that rule on limited laptops only, they differ from those without limits, which `LimitedLaptopTest` finds.

**What is left.** Seed 31 of `rights` passed before the fix and fails with it: a change of ranks refuses transactions that had been accepted. Its story commits no exam's move on a laptop. The cause is not traced.

**Test.** `SemesterTest.rightsHold`.

**What to try next.** The retreat is wider than the leak, and makes `LEDGER` fail wherever a laptop moves another peer's exam, as `an-exam-is-moved-on-after-a-laptops-move-was-replaced` shows. It is needed only where the campus has another limited laptop. That narrower rule is untried.
