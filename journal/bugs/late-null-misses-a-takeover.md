# A cleared grade stayed at the peer that had renumbered its student

- **Found by** a tester who had not written the code.
- **How it showed.** Only if the NULL came after the new number.
- **Cause.** The old row still had the value, which was taken to mean that the NULL had been undone.
- **Fix.** That is concluded only for a NULL from before the move.
- **Test.** `4-a-late-null-follows-a-number-that-a-laptop-has-given`
