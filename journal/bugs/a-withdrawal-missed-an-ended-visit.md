# A withdrawal missed the relay whose visit had ended

**Found by** a tester of plain grading.

**How it showed.** A host undid or cleared its correction after a visit had ended, and everybody kept it. A cleared grade also stayed beside a held rival.

**Cause.** A ghost goes on returning what its last support gave it, and `Lapses` remembered only ended returns. `UndoneLosers` left out inserted values.

**Fix.** `Lapses` remembers ended supports too, and sends a tombstone along them.

**What it broke.** Testers found two losses within twenty minutes, which 1,061 scenarios and 180 terms had passed. A recalled row did not know that it had left its key, so a new number sent a tombstone for a laptop's regrade. And a tombstone emptied a reference by which a ghost joins, which ended the return of another correction.

**Tests.** `4-an-undone-regrade-goes-after-a-visit-has-ended` and its seven variants, `2-a-cleared-grade-does-not-stay-beside-a-held-rival`, `1-a-way-that-the-laptop-knew-as-closed-carries-nothing`, `1-a-new-number-takes-no-laptops-regrade-back`, `4-an-undo-after-a-visit-takes-no-other-correction-along`.
