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

## Own exams

An exam that such a campus enters itself stayed under the old code, so the new one was held, or home had the course twice. A fuzzer played eight edits on lines, stars and rings of three and four, with a flat campus next to home: own exams, new and reused codes, undos and outages.

| option | fails |
|---|---|
| As it was | 121 of 300 |
| The reference notes the course's identity, and follows it like any other | An earlier attempt, on other stories: 49 of 144 passed, and five failed anew. The exam's echo kept the old course alive at its own campus, so it never followed |
| **Nothing is noted. The exam means the row that had its key when it was written, and follows to the latest row of that identity which other peers' exams give** (`GatheredParents`) | 19 of 300 |
| Also, a copy of such a row is not noted by its member's birth, and an own echo does not push out the support that names the parent | 4 of 500 |
| Also, a copy names the parent whichever member speaks | 3 of 500 |

It needs nothing that older logs lack, except that those may name a copy by its member's birth. A reference that names its parent never takes this path.

Following made one looseness dangerous. A flat exam's student and course both name its registration, if it has one, and a gathered student took that birth for her identity. A registration that was given to another student would have taken own exams along. So a birth that further columns name is no identity (`Repeatable.isNamedByMore`).

An undone title stayed at home on a ring. The old course had the title only in its last support, so the new one did not count it among its former selves, and it never heard of the undo. It counts now.

## What is left

| case | what we tried |
|---|---|
| The course gets another id | Not tried. Keeping the id is a few lines, but stored logs name the id of the new code, and a gathered row has no mark of the format that it was entered in |
| Flat rows that are gathered themselves name no parent | Not tried |
| A home with ids returns the followed code as a cascade, which outlasts an undo or flips between two campuses with own exams | The three failures above. Traced, and not tried |
