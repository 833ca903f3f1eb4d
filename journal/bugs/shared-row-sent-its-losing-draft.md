# A shared row sent its losing draft

**Found by** a tester of privacy, on real peers.

**How it showed.** Two campuses entered one exam, as a draft and as final. A campus that is sent only final grades had the draft's mark on its disk, and `why` printed it.

**Cause.** Each entry of a shared row travels with its own values, in case the entries part. The filter was tested with the row's winners, and only that one cell put in.

**Fix.** `LosingValues`: a value that has lost travels only if all that selects the row came before it lost, or if this head has sent it already. Otherwise the entry carries the winner, until the entries part at the source.

**What failed.** Sending only what the speaker remembered having sent. A row under a new key has a new speaker, and 5 of 700 seeds of `one-database --judge LEDGER` failed anew.

**Test.** `1-a-shared-row-keeps-its-losing-draft-at-home`.
