# Faults of meaning that are still open

Each has a scenario that is a known gap. The cures below were worked out on paper, and none was built.

| what happens | found by | why it is hard | scenario |
|---|---|---|---|
| An insert that repeats a gathered value keeps the date of the first | the test run of plain use | A date for each insert makes a course's row grow with its exams. Giving one to the first few would let a correction last or not by the number of exams. | `5-a-repeated-faculty-is-a-later-edit` |
| A total is corrected, and then the other mark is cleared. The mark that the correction gave goes, and comes back when the host deletes its copy | the properties | The way back computes it from today's other mark, and from the recalled one only when the cell is empty. Keeping it would need the value as it was at the correction, which would then not follow a later mark | `4-a-tidied-copy-changes-no-mark-at-home` |
| A delete beside an unrelated insert lists a correction as orphaned | the test run of plain use | A rename arrives as an end and a start. The origin could mark which inserts are no renames, but an entry's head has no bit left. Comparing the two rows' values would drop the correction in silence when a rename also regrades | `4-a-delete-beside-an-unrelated-insert-orphans-no-edit` |
| On a cycle that converts, a corrected name follows the child to its next parent | the fix of computed values | The next parent's name would have to be dated by the move, and then must not come home converted. But only that echo keeps the correction from renaming the parent | `4-a-converted-name-does-not-rename-the-next-parent` |

These seeds of the simulator have failed, and were not traced. All pass now, perhaps only by other timing.

- 510000500, 510000525 and 510002313 had wrong reads that d496f29 has not. The last showed an old grade for a step while disks were full.
- 910181 with `campuses,foreign_keys,invented_ids,contests` once came to rest with one hold too few, among fourteen. That was just after corrections began to be sent with recalled children.
