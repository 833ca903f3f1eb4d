# What the fixes of values and of row identity broke

The test run of those fixes **found** five plain uses that d496f29 got right, or less wrong. All five are mended, and the fixes stay.

| what happened | cause | fix | scenario |
|---|---|---|---|
| A cleared total stayed NULL after a later regrade | On a cycle only one operand carries, so the total kept the source at which the marker was aimed | A marker spares a value that was computed from a later edit | `5-a-cleared-total-follows-a-later-mark` |
| A moved exam got its new course's older title | For one phase the old title still won. It went out under the stamp of the move, came back, and from then on beat the exam's own | A move does not renew a value if the row was entered in a table that has that value | `5-a-moved-exam-keeps-its-later-title` |
| A corrected name left home with the exam that it was typed in | A gathered patch counted only while its row lasted | [It also goes as it is](corrected-parent-leaves-home.md) | `4-a-corrected-name-outlasts-the-exam-that-it-was-typed-in` |
| Home's delete was held at home, for a NULL that nobody had entered | An own row travelled without its held parent, and so without that one's code | [The code is logged with the row](hosts-exam-leaves-home-with-its-parent.md) | `4-a-hosts-exam-holds-no-delete-elsewhere` |
| Correcting a student whose delete was held lost both names, and brought her back at her origin | The number that was recalled for the patch also sent her exam. That came back with a student, which lifted the hold | Rules for patches carry only patches, and what stands in for an own row never comes back | `3-a-student-whose-delete-is-held-can-be-corrected` |

**Considered for the move, and dropped.** Keeping a renewed value from ever coming back to the parent is cleaner, and would also end the case in which it comes back with the mover's higher rank.
But that echo is what keeps a corrected name from renaming the next parent. Testing the patch instead would keep it from a peer that ranks its author higher.
