# An upgrade took a newcomer's id

**Found by** the fixture `ddbad5c7-ids.zip`, before any release.

**How it showed.** Under format 14 a newcomer with a deleted student's number got that student's filled id. Campuses then entered fees and exams under that id, or corrected it. After the upgrade her insert was held, the deleted student showed again, and an exam was missing at home.

**Cause.** The new meaning gives the newcomer another placeholder. Rows are derived again on an upgrade, but logged edits still name the old one.

**Invariant.** A change of meaning gives no row another placeholder than it had when somebody could name it.

**Fix.** An insert says whether it was made since format 15, by the value of its support, and only such a newcomer gets a new id. A moment of upgrade in each peer's log would not do for a disk that is lost before its upgrade, and a mark on the fill would leave all old fills to pass on for ever.

**Test.** `UpgradedIdsTest`. The stores that ddbad5c7 leaves after each of its 897 scenarios were also opened with the new meaning, and their tables and holds compared.
