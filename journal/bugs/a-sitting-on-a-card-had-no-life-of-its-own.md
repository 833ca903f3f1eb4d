# A sitting on a card had no life of its own

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** A resit that was typed on a card overwrote the first sitting, or went when that was deleted. A deleted resit came back with the host's correction. A new attempt number lost a correction.

**Cause.** The card is one row, and its edits lived as long as any of its sittings.

**Fix.** See [rows that are cells](../rows-that-are-cells.md). A first value is an insert, a column ends with its row (`EndedRows`), and a sitting keeps its own birth (`RowParts`).

**Tests.** `4-a-resit-on-a-card-leaves-the-first-sitting-on-a-triangle`, `1-a-resit-from-a-card-*`, `1-a-correction-on-a-card-follows-its-sitting`, `4-a-*-keeps-no-deleted-resit-alive`, `4-a-correction-keeps-no-deleted-thesis-alive`, `4-a-late-correction-of-a-deleted-resit-is-an-orphan`, `4-a-regrade-stays-out-of-a-sitting-that-has-moved-to-its-card`, `4-a-first-value-on-another-peers-card-follows-its-new-number`.
