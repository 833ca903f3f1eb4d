# A new code took back a title that a campus behind flat exams had corrected

**Found by** a tester of limits, on a ring of four with one exam and no fault.

**How it showed.** A campus that makes its courses from flat exams corrected a title, and all showed it. Home then gave the course a new code. All went back to the first title, or some showed NULL, and nothing was listed. A note in a column of the campus's own stayed behind too.

**Cause.** A gathered row was nothing but its key. Under the new code it began anew, and its edits stayed with the old one.

**Fix.** The exams name their course's birth, also through a flat campus. A gathered row now takes that as its identity (`Claim.gatheredFor`), and has the edits of the rows that were gathered for the same course under other keys. See [the options](../gathered-identity.md).

**Test.** `4-a-title-corrected-beyond-flat-exams-follows-a-new-code` and `4-a-note-on-a-gathered-course-follows-its-code-and-not-its-exam`. Of 406 generated lines and rings of up to four campuses, 64 failed and none does.
