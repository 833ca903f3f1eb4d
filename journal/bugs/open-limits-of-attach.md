# What attach still gets wrong

**Not fixed.**

| how it shows | cause | test |
|---|---|---|
| After a long stop, a waiting edit of a row whose key has a renumbered parent's is sometimes listed as orphaned | Not traced | `RandomAdministrationTest -Dattach.longStops=true`, seed 6015, which no default run has |
| A database that is restored when the peer's stream no longer reaches back to it can give rows each other's unshared columns, if a reload has passed their ids on | Not traced. Without the steps, `OldNews` goes by keys | The same, seed 6022 |
| With `--in-parts`, a campus that must hold one part of a very large commit shows the others. So may one behind an absent peer, and the stream of its own peer has them one by one | The parts are transactions, which one seal lets through together. No frame says that they belong together | `MergedEditsTest.partsAreHeldTogether` |

Where no fix is possible, the manual has [a rule](../what-no-comparison-can-know.md).
