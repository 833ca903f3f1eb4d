# An upsert after a fill entered its unchanged cells

- **Found by** a tester who had not written the code.
- **How it showed.** A stale grade beat a regrade.
- **Cause.** The row was looked up under an id that it did not have yet.
- **Fix.** It is looked up as it was.
- **Test.** `4-an-upsert-after-a-fill-enters-only-what-it-changes`
