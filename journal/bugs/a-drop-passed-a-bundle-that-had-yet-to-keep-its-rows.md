# A drop passed a bundle that had yet to keep its rows

**Found by** a tester, on real peers.

**How it showed.** A mapping was removed with `--keep-rows`, and one further up with `--drop-rows`, before the source of the first had either edition. All kept rows went.

**Cause.** That source still ran its mapping. `apply` asked only whether it was ready.

**Fix.** `apply` also asks which edition it runs, and names the way on (`KeptSources`). To close the links to such a source was dropped on paper: the editions that a link needs are worked out from all past ones, so running networks would be split by an upgrade.

**Test.** `KeptSourcesTest`.
