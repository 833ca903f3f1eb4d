# A fill at a restored peer lost to its earlier one

**Found by** the fix of corrected ids.

**How it showed.** South gave a course the id 50, was put back to an older copy, and gave it 60. After recovery it had 50.

**Cause.** A fill overrides the bindings that its author saw. The 50 came back from the neighbours' deposits, and of two first fills the earlier wins.

| option | |
|---|---|
| The later of one origin's bindings wins | With another origin's in between there would be no order. On paper |
| A restored peer logs its fills as corrections | Tried. A snapshot that is put back does not know that it is one |
| **A first fill also logs a clearing marker, as a NULL does** | Taken |

**Fix.** A fill counts as an own update of its origin row, or of a row that is merely mentioned, so the marker cuts this peer's earlier fills of that placeholder and nothing else.

**Cost.** One more entry for each fill. A fill of a named placeholder that was logged before is not cut.

**Test.** `2-a-fill-at-a-restored-peer-beats-its-earlier-one`.

**Still open**, found by the test run of the operator's tools. What the lost disk had entered under the 50 is then held for its foreign key, since nothing moves it to the 60. Taking the fix back would hold what was entered under the 60 instead, and lose
the later fill too. A cure would have the peer log the move by itself after its recovery, which was not tried. `3-a-fill-at-a-restored-peer-takes-the-rows-of-its-earlier-one` is a known gap.
