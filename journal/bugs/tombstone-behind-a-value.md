# An undone correction came back when its copy was deleted

- **Found by** `regrades`.
- **How it showed.** On a ring, home showed the correction again.
- **Cause.** Only the first value of a late claim decided whether it counted, and the tombstone was the second.
- **Fix.** Values that do not count are skipped.
- **Test.** `4-an-undo-goes-round-a-ring-from-a-copy-that-is-then-deleted`
