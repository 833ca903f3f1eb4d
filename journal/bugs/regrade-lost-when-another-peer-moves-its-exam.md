# A regrade was lost when another peer moved its exam

- **Found by** a tester who had not written the code.
- **How it showed.** In a triangle, or if a value changed with the key, an unseen regrade was lost. A third peer's undo of a regrade did nothing.
- **Cause.** The moved row was a stranger to the old one.
- **Fix.** See [the account](../taking-a-row-over.md).
- **Test.** `4-unseen-regrades-follow-*`, `4-unseen-edits-follow-*`, `4-an-unseen-regrade-follows-*`, `4-a-regrade-is-undone-after-a-third-peer-has-moved-its-exam`
