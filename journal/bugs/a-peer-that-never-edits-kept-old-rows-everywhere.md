# A peer that never edits kept old rows everywhere

**Found by** the test run of the operator's tools. After an upgrade from format 4, rows under their old placeholder names stayed beside the new ones, also once their sources were deleted. The network had one reader that had never run the old release.

**Cause.** Inherited rows go once every peer's upgrade is stable, and only a conversion sealed that repair. A peer that started blank sealed nothing until its first transaction.

**First attempt.** Every blank peer sealed that repair at its first start. That sent a mark of each new peer round every network, upgraded or not. It also moved the timings of two cases of `FlatCostsTest`, which then read more
than they allow (1,764 keys against 400). Why a shift of timing can do that was not traced.

**Fix.** A greeting says whether its sender knows of a peer that waits for the upgrades. A blank peer that hears so seals the repair (`Inheritance.ask`).

**Cost.** A bit in the greeting. A peer that is never started is still waited for, and has to be retired.

**Test.** `FormatFourTest.oldRowsGoAlthoughAPeerHasNothingToUpgradeAndEntersNothing`.
