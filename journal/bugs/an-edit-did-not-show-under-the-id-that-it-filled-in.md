# An edit did not show under the id that its transaction filled in

**Found by** the simulator, in four of 4,000 networks.

**Seen.** One transaction changed a visitor's grade and gave her an id. It was acknowledged, but the old grade showed, as home ranked higher. In another, an update merged its row with one that the same transaction had deleted, and vanished with it.

**Cause.** An edit leaves some old values as losers, and overrides them only if its rehearsal shows that they still win. The rehearsal looked for the row under the key that the edit had named. Where that had a placeholder and the row had moved, it checked nothing.

**Fix.** It follows the row to the key that it resolves to (`Rehearsal.whereItShows`). The old value is then overridden, and an update whose row is not there is refused as `missing_row`. Two values for one cell are found in the same way (seed 950019).
At first that refused every correction of an id, whose draft still has the old one in its key.
Leaving all key columns unchecked then let an upsert follow its row into another course (seed 820000941, `3-an-upsert-lands-in-no-other-course`), so only the ids that are replaced are left out.

**Left.** A transaction that inserts a row under a placeholder, binds that, and deletes the row under its real key keeps the row. Its edits have no order among them once they are logged.

**Tests.** The scenario `3-an-edit-shows-under-the-id-that-its-transaction-fills-in` and the kept cases `an-update-merges-its-row-with-one-that-is-deleted` and `an-update-moves-its-row-into-one-that-is-inserted`. `OpenCasesTest.aRowThatIsDeletedUnderItsOtherKeyGoes` is expected to fail.
