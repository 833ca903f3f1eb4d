# What attach still gets wrong

**Not fixed.**

| how it shows | cause | test |
|---|---|---|
| With `--in-parts`, a campus that must hold one part of a very large commit shows the others. So may one behind an absent peer, and the stream of its own peer has them one by one | The parts are transactions, which one seal lets through together. No frame says that they belong together | `MergedEditsTest.partsAreHeldTogether` |

Where no fix is possible, the manual has [a rule](../what-no-comparison-can-know.md).
