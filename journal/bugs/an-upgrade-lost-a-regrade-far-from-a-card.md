# An upgrade lost the regrade of a resit far from a card

**Found by** a tester, next to the card, where it was cured. The upgrade judge then found it at other campuses, in 3 of 15 stories that vary who enters and who regrades.

**How it showed.** Under 518cc288 a resit was regraded two campuses beyond a card, or at the campus that had entered it and got its echo from a card. All showed the regrade. After the upgrade all showed the former grade.

**Cause.** Format 17 gave such a resit the birth of the first sitting, and the logged regrade names that. Today the resit has its own. The old birth was accepted only in a table that a card feeds directly.

**Fix.** It is also accepted for an own row, and in an old correction of a row whose route has passed a card (`Sameness.hasHadItsSiblingsBirth`).

**Tests.** `UpgradePointTest`, with the recordings of `1-a-resit-is-regraded-two-campuses-beyond-a-card` and `1-an-own-resit-is-regraded-where-its-echo-comes-from-a-card`.
