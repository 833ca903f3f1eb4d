# What attach still gets wrong

**Found by** reading the code. **Not fixed.** Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| After a long stop, a waiting edit of an exam whose home has given it another term is listed as orphaned | Probably `Recognition` takes the ghost under its former name for an earlier row with its id. That was not traced | `AttachedAfterLongStopTest.aWaitingEditReachesAnExamThatHasGotAnotherTerm` |
| With `--in-parts`, a campus that must hold one part of a very large commit shows the others. So may one behind an absent peer, and the stream of its own peer has them one by one | The parts are transactions, which one seal lets through together. No frame says that they belong together | `MergedEditsTest.partsAreHeldTogether` |

Where no fix is possible, the manual has [a rule](../what-no-comparison-can-know.md).
