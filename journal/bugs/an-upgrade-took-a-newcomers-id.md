# An upgrade took a newcomer's id

**Found by** the fixture `ddbad5c7-ids.zip`, before any release.

**How it showed.** Under format 14 a newcomer with a deleted student's number got that student's filled id. Campuses then entered fees and exams under that id, or corrected it. After the upgrade her insert was held, the deleted student showed again, and an exam was missing at home.

**Cause.** The new meaning gives the newcomer another placeholder. Rows are derived again on an upgrade, but logged edits still name the old one.

**Invariant.** A change of meaning gives no row another placeholder than it had when somebody could name it.

**Fix.** An insert says whether it was made since format 15, by the value of its support, and only such a newcomer gets a new id. A moment of upgrade in each peer's log would not do for a disk that is lost before its upgrade, and a mark on the fill would leave all old fills to pass on for ever.

**Test.** `UpgradedIdsTest`. The stores that ddbad5c7 leaves after each of its 897 scenarios were also opened with the new meaning, and their tables and holds compared.

## A newcomer's exam

Bob gets the number of Ann, who was deleted, and a new placeholder. But if no value of his exam differed from hers, it kept the id that a host had filled in for hers. An enrolment has no such values at all.
The contract does not allow that: an update of a derived row "never shows in a later row that reuses the key".

A cure of twenty lines in `IdChoice.wasFilledForAnother` also compares the parents that the two exams name. It passes `4-a-newcomers-exam-gets-no-id-that-was-filled-for-another`, and an Ann who is entered again as she was keeps both ids.
Its first form, 5e926234, was left out, since it breaks the invariant above. Stores were written without the cure, marked as of format 15, and opened with it:

| the host had | after the upgrade |
|---|---|
| entered an appeal for his exam, under that id | Ann's delete and Bob's insert are held |
| corrected that id | his exam has a placeholder again |

So an insert now says that it was made since format 17, by one more byte in its support, and only such an exam gets another id. One that was entered earlier keeps the id that it has shown with.
`3925fc24-ids.zip` has both rows of that table, and `UpgradedIdsTest` opens it.
