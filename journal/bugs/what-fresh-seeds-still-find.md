# Open: what fresh seeds still find

No cause below was traced, and no fix was tried. Each test is expected to fail.

| found by | how it showed | test |
|---|---|---|
| a tester who had not written the code | With exam ids and `accept_deletes`, the delete of a slip erases another campus's earlier, unseen exam. Without ids it does not | `1-the-delete-of-a-slip-spares-an-unseen-exam-with-ids` |
| `properties` | An address was deleted and entered again, and so was its student. Its next delete is acknowledged and does nothing | `4-the-address-of-a-student-who-was-entered-again-can-be-deleted` |
| `properties` | An own row under the number of a deleted copy loses that one's later value when it gets a new id | `4-a-new-id-keeps-a-value-that-came-after-a-deleted-copy` |
| `one-database` | On a ring, a course's home lacks a moved exam after it corrects the code | `a-course-is-renamed-on-a-ring-above-a-moved-exam` |
| its judge `TWINS` | A relay of a diamond renames copies, and the peer beyond ends otherwise if they were once corrected | `a-relay-of-a-diamond-*` |
| its judge `TWINS` | A course shows the title of a deleted one whose code it has taken | `a-course-takes-a-deleted-ones-corrected-code-on-a-ring` |
| `simulate` | Two peers pass one code on, and an exam shows under its next owner in spite of a hold | `two-peers-pass-one-code-on` |
| `simulate` | A peer ends otherwise than in the sequential run | `a-laptop-repeats-exams-of-a-recoded-course` |

The first three also fail on 5f680421. They have since been [traced and closed](../deletes-and-undos.md).
