# A host's swap of two numbers put each visitor on the other's record

- **Found by** a tester who had not written the code.
- **How it showed.** After the swap was undone, a regrade belonged to the other student. A swap at a campus with ids exchanged the grades at home at once.
- **Cause.** Home keeps both students under their old numbers, and rows with one key merge.
- **Fix.** The edit is refused. See [the account](../taking-a-row-over.md).
- **Test.** `4-an-undone-swap-leaves-a-regrade-with-its-student`, `4-a-campus-with-ids-swaps-no-numbers-that-their-home-keeps`
