# Planning a network of 3,000 peers

**Problem.** One empty peer of a generated network of 3,000 campuses did not answer within the 120 s that `up` allows. It used 119 s of processor time under the first compiler, and kept 270 MB of heap.

**Cause.** Five closures over all tables were worked out by Warshall's method, which is cubic: 84% of the samples. Each table also had a set of its own in each, 138 MB in all, although the tables of one cycle have the same.
The parser, which we had suspected, took 4%.

**Change.** `Closures` takes one cycle at a time, and equal sets are shared. One run each, on a busy machine:

| | processor time | live heap |
|---|---|---|
| before | 119 s | 270 MB |
| after | 33 s | 118 MB |

**What is left** grows with the network about linearly, so no faster algorithm will bring it down to a network of 300's. It is a quarter each for the rest of the `Atlas`, for `Reach`, and for reading the definition with its garbage.
Only a peer that does not read the far mappings, or that keeps what it has worked out of them, can do that. [Compiled definitions](compiled-definitions.md) do.
