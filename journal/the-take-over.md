# The third core takes over

## The problem
The third core passed its own judges, but most black-box tests had only met the second. The rule was to switch once no test shows a loss, a leak or a wrong read that the second core passes.

## Options

| option | result |
|---|---|
| Move tests over one by one, with the second core as the default | Not tried: what nobody moves stays unknown |
| Delete the second core first | Not tried: each failure needs the question whether the second passed it |
| **Change the default, run everything, sort the failures by area, and delete afterwards** | 78 of 266 test classes failed at first, and 14 of 151 black-box scripts |

The second core's last commit is e3f583a5. Deleting it (7f44abff) left 76,700 lines of product, of which `core` has 44,500. The aims were 64,000 and 25,000.
Tracing, large work and the upgrade each added mechanisms, and next to none was taken away.

## What the old tests found
Judges that share the core's view had missed these, and tests through the API found them at once:

- `only_expected` was ignored, and edits that came with an undo were acknowledged and dropped.
- A recovered peer hid rows that it had shown.
- A stuck exam's effect on its course showed half a transaction.

## What was worse at the switch
The rule was not met to the letter. [Known issues](../docs/known-issues.md) marks each case that 0487a0a got right. Most are waits and costs. These are not:

- A delete that was made offline before a mapping was added takes its parent away and holds the own child. Promise 3 holds the delete. "A new mapping sends nothing that had ended" pulls the other way.
- A relay passes on a delete that it holds, as promise 1 asks. An own row that only joins that parent therefore leaves the peers beyond it.
- A commit no longer waits for a hidden earlier delete, so a mapping within the peer can give its row a step late.
- A receiver does not check that an origin feeds the sender, since it may lack the edition that adds that feed.

We switched because the second core had some 70 known issues and could not carry the load.

## Carrying tests over weakens them
A second reader went through every changed expectation, limit and seed, and rejected six changes. Each had a plausible reason in its commit. One test expected the new wrong result, one had 6 seeds left and restarted all peers before it judged them,
one had moved its bystander further away, and one had lost a failing seed. All four are restored, as passing tests or as open bugs. A test of the heap that waiting takes has no successor.
Eleven of the second core's open cases now pass, but under a weaker judge of reads, so they do not count as mended.

## The layers
Packages moved in one commit (0bc1f754) into `model`, `core`, `host` and `tools`, and `ArchitectureTest` lets each know only those below it. One edge pointed up: the server's export used the importer's classes, which are now `host.csv`.
I had meant to delete the interface `Engine` too. It stays, since the picture of an upgrade and the old names of placeholders each wrap an engine. Cascades are still written in the core, the shell and the console.

## 50 million rows
At c6bb2c74, with default settings and at the lowest priority on a busy machine, 300 peers loaded them in 697 s and 68 GiB. The prototype had run out of memory at a quarter.
After a restart, a minute at 2,000 edits a second was void, with its slowest edit at 16 s. No row of 50.4 million differed.
