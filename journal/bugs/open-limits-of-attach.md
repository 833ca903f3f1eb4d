# What attach still gets wrong

**Not fixed.**

| how it shows | cause | test |
|---|---|---|
| After a long stop, a waiting edit of a row whose key has a renumbered parent's is sometimes listed as orphaned | Not traced | `RandomAdministrationTest -Dattach.longStops=true`, seed 6015, which no default run has |
| After a long stop, in which other campuses have passed numbers on, a row can get the unshared columns of another | Not traced. The comparison guesses from the history who a row is | The same, seeds 6022 and 6024. With 6015 they are 3 of the seeds 6013 to 6026 |
| With `--in-parts`, a campus that must hold one part of a very large commit shows the others. So may one behind an absent peer, and the stream of its own peer has them one by one | The parts are transactions, which one seal lets through together. No frame says that they belong together | `MergedEditsTest.partsAreHeldTogether` |

Where no fix is possible, the manual has [a rule](../what-no-comparison-can-know.md).
