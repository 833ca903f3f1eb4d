# Two undos of reused numbers were refused

- **Found by** `one-database`.
- **How it showed.** One of a swap, and one of an offline insert.
- **Cause.** The first took a parent that it brought back itself for another. The second took an exam's pinned id away.
- **Fix.** Both are left alone.
- **Test.** `a-swap-is-undone-after-an-undone-number`, `an-offline-undo-frees-a-reused-number`
