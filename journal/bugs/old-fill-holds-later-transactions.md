# An id that was filled in for a row which had gone held later transactions

**Found by** the test run of plain use.

**How it showed.** South filled in 5 for student A1, whom north then deleted. South registered A1 as 6. All that north sent about A1 was then held as `unique`.

**Cause.** The fill still bound the placeholder that A1 names, and the earlier own binding wins.

**Fix.** Giving a row those `UNIQUE` values overrides own fills of that placeholder with another id (`Fills.supersede`).

**Cost.** One look-up for each `UNIQUE` value that an edit gives. The marker goes by source, so it does not help if one transaction both filled in the id and inserted the row that later takes the value.

**Test.** `3-an-old-fill-yields-to-an-own-row`.

**Still open.** The test run of the core found that another peer's row, such as a laptop's, does not override the fill: `3-an-old-fill-yields-to-a-laptops-row`. Undoing the fill cures it.
That peer could log a correction of the id with its insert. But it cannot tell a row that has gone from one that has left its filter, and the correction would outlast a mistyped number. That is on paper.
