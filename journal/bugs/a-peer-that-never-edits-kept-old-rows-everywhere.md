# A peer that never edits kept old rows everywhere

**Found by** the tester of the operator's tools. After an upgrade from format 4, rows under their old placeholder names stayed beside the new ones, also once their sources were deleted. The network had one reader that had never run the old release.

**Cause.** Inherited rows go once every peer's upgrade is stable, and only a conversion sealed that repair. A peer that started blank sealed nothing until its first transaction.

**Fix.** A peer that has nothing to convert seals the same repair at its first start (`Resumption.skip`).

**Cost.** One mark of each new peer goes to all others. A peer that is never started is still waited for, and has to be retired.

**Test.** `FormatFourTest.oldRowsGoAlthoughAPeerHasNothingToUpgradeAndEntersNothing`.
