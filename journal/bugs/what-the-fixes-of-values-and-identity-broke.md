# What the fixes of values and of row identity broke

The tester of those fixes **found** five plain uses that d496f29 got right, or less wrong. The causes are as read, no cure has been tried, and each has a scenario that is a known gap.
The fixes stay, since each ended a loss in commoner work: an echo that replaced entered points, a regrade that never arrived, and a host's grades that left the home record.

| what happens | comes of | scenario |
|---|---|---|
| A cleared total stays NULL after a later regrade | On a cycle an added input does not carry, so the total keeps the source at which the marker is aimed | `5-a-cleared-total-follows-a-later-mark` |
| A moved exam gets its new course's older title | A parent's value is dated by the edit that chose the parent, also in an echo | `5-a-moved-exam-keeps-its-later-title` |
| A corrected name leaves home with the exam that it was typed in | A gathered patch counts only while its row lasts | `4-a-corrected-name-outlasts-the-exam-that-it-was-typed-in` |
| Home's delete is held at home, for a NULL that nobody entered. It used to lose the host's exam instead | An own row travels without its held parent, and nothing is recalled for an insert | `4-a-hosts-exam-holds-no-delete-elsewhere` |
| Correcting a student whose delete is held loses both names, and brings her back at her origin | Probably the number that is recalled with the patch lets her exam travel, which then gets a parent | `3-a-student-whose-delete-is-held-can-be-corrected` |
