# Who a gathered row is

A course that a campus only makes from exams lost its edits when its origin gave it a new code: in 64 of 406 generated lines and rings.

| option | why not, or what came of it |
|---|---|
| It is the same row if its last exams begin a new one as they leave | On paper. A course's only exam that is moved to another course would take a corrected title along, and home would get it for the wrong course |
| The sender marks the gathered row as moved | On paper. A new key re-enters an exam's whole key, so a student's new number would mark her courses too, and send all their exams again |
| Give the gathered row its origin's birth, so that it is an ordinary copy | On paper. It would cure ids and own exams too. But logged edits name such rows by their first exam's birth and by the id of their code, so stored logs would lose their rows |
| Reuse the note of whom a flat campus's own exam was entered for | On paper. That note also silences an exam's values beside another entry, which would have changed merges |
| **Its identity is the birth that its exams name. Its birth stays an exam's** | Chosen. None of the 406 fails |

All exams of a course name the same birth, so they still count as one claim. The price is one look into the index of births when such a row is read.

We had forgotten that admission asks which rows move together only in tables that have seen a move. An undo of the title then changed nothing for readers, in 24 of 1,212 variants.

## What is left

| case | what we tried |
|---|---|
| An own exam in such a course stays under the old code | We let it note the course's identity, and follow that. Of 144 variants 49 passed, but on lines that map both ways five more failed than before: the exam's echo keeps the old course alive at its own campus, so it never follows. Taken out again |
| The course gets another id | Not tried. Keeping the id is a few lines, but stored logs name the id of the new code, and a gathered row has no mark of the format that it was entered in |
| An undo of the title after the new code stays at home, on a ring with two campuses behind the flat one | Traced in part. The relay's old course withdraws the correction without a tombstone, so the next campus's old course goes on returning it |
| Flat rows that are gathered themselves name no parent | Not tried |
