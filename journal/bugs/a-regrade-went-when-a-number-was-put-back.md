# A regrade went when a number was put back

**Found by** a tester who had not written the code.

**How it showed.** A campus renumbered a student, regraded her exam from an absent laptop, and restored the number. The old grade showed until the laptop returned.

**Cause.** The exam came back under its stored key, and did not count as moved. So it lacked the edits of the key in between.

**Fix.** A row that is back from a corrected key has moved.

**Test.** `4-a-regrade-stays-when-a-number-is-put-back`.
