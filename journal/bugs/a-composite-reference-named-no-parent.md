# A reference lost its parent between an id and a composite key

**Found by** `shapes`, in nine of its shrunk seeds.

**How it showed.** One campus refers to a course by its id, and another by department and code. After a new code, or a section's move to another course, a campus held the edit for good, or status named a stopped mapping.

**Cause.** A reference carried its parent's birth only if it was made from one cell. And a parent that travels beside its child lost the births in its own references, though all children say the same of those. Without a birth, each new key went out as an edit of the child, and came back.

**Fix.** A reference that is made from several cells is for the parent that they all name, or were all reached through (`CompositeReference`). A parent that travels beside its child keeps the births that its ids stand for.

**Test.** `scenarios/nested/a-section-takes-its-exams-to-another-course`, `an-exam-keeps-a-registration-that-only-home-knows-by-id` and `a-course-that-travels-with-its-exam-follows-two-department-codes`.

**What failed.** We first let every parent that travels beside its child keep the births in its references. With natural keys at both campuses, an offering then followed its term two rounds before its exams did. The exams, which alone carry the term, had no match meanwhile, and a host's second new name was taken back: in 3 of 114 generated variants. So such a parent keeps only the births that its ids stand for (`a-host-renames-a-term-that-travels-with-its-exams`). The deeper cause stays: mappings can speak in the middle of a cascade.
That costs two seeds of `shapes` which the first form had cured: 15 names a stopped mapping, and 114 refuses a new name. Dropping the births only where the mapping carries the grandparent too was worse: seed 247 failed as well.
