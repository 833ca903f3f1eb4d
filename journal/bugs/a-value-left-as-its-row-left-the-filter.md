# A value was sent as its row left the filter

**Found by** the test run of guards.

**Seen.** Another peer moved a student out of a filter and gave her a note, in one update. The filter's target had the note on its disk.

**Cause.** A verdict goes by the phase before. So the old faculty passes for one more phase, and meets the new note there.

**Fix.** What is born and ended in one transaction is not sent, and the work relies on the end (`Withholding`). If a late transaction puts the end off, it is sent then.

**What failed.** Doing so for every cell. Two of 1,500 seeds turned wrong, one of them for good: round a cycle that feeds its own joins or keys, a fact that is there for one phase
decides which verdicts stand. So cells that can sway such a verdict, or a placeholder, are left as they were (`CellFlows.keepingTraces`), and those seeds pass.

**Cost.** A peer works out those cells once, at the first such fact.

**Still open.** Those cells: on a two-way link, keys and the columns that a filter or join on the cycle reads; and the keys of rows that lead to placeholders.

**Test.** `UnselectedValuesTest.aValueThatIsEnteredAsItsRowLeavesTheFilterStays`, `UnselectedSeedsTest`.
