# What attach still gets wrong

**Found by** reading the code. **Not fixed.** Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| A key that passes to another row while the log is lost takes other campuses' edits along, in silence | That leaves the same table as a corrected value does, and nothing holds either | `AttachedKeysTest.aKeyThatPassesOnWithoutTheLogTakesNoEditsAlongInSilence` |
| After a long stop, a row that one transaction has deleted and entered again has the unshared columns of the first | Its key was never empty, so values decide | `AttachedAfterLongStopTest.aRowThatOneTransactionRetypesGetsNothingOfTheFirst` |
| A campus that must hold one part of a very large commit shows the others. So may one behind an absent peer, and the stream of its own peer has them one by one | The parts are transactions, which one seal lets through together. No frame says that they belong together | `MergedEditsTest.partsAreHeldTogether` |

Where no fix is possible, the manual has [a rule](../what-no-comparison-can-know.md).
