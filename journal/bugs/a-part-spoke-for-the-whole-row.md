# A part spoke for the whole row

**Found by** a tester who played other shapes than student, course and exam, and one who upgraded such networks.

**How it showed.** Two campuses kept a cleared examiner alive between them. An accepted delete of a card took one sitting. A new number beyond a relay that keeps a thesis as a column split the student in two.

**Cause.** Any support of a row spoke for each of its heads, whatever columns it gave. And `Parting` took a thesis for another entry of its student.

**Fix.** A support speaks only for the heads that read its part (`RowParts`), and a part stays with its whole.

**Tests.** `4-a-cleared-examiner-goes-on-a-triangle`, `4-an-accepted-delete-of-a-card-takes-both-sittings`, `1-a-new-number-passes-a-relay-that-keeps-a-thesis-as-a-column`.
