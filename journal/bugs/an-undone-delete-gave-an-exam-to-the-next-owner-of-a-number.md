# An undone delete gave an exam to the next owner of a number

**Found by** a tester who had not written the code.

**How it showed.** The grade came back under the wrong student.

**Cause.** The undo asked only whether some row had the number.

**Fix.** It is refused if that is another row.

**Test.** `4-a-delete-is-not-undone-under-a-number-that-has-passed-on`.
