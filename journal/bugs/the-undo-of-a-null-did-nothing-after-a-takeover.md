# The undo of a NULL did nothing after a takeover

**Found by** a tester who had not written the code.

**How it showed.** Home cleared a grade, a host corrected the course, and home undid its edit. That was acknowledged, and the grade stayed NULL.

**Cause.** An undo was refused only if the new row repeated its value, and a NULL is not repeated.

**Fix.** It is also refused if the new row was entered later without a value there.

**Test.** `1-the-undo-of-a-null-follows-a-moved-exam`. The undo takes effect now that [a moved exam is the same exam](../what-an-author-saw.md).
