# A laptop's edits of a student missed another campus's exam

- **Found by** a tester who had not written the code.
- **How it showed.** A new id was refused. After a swap of numbers, the exam was the other student's.
- **Cause.** The exam refers by a placeholder that only the campus can bind anew.
- **Fix.** The laptop gives such an exam the real id.
- **Test.** `3-a-laptop-gives-a-new-id-*`, `a-laptop-swaps-numbers-above-another-campuss-exam`
