# An undone delete stayed under a new key

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** A campus deleted its copy and undid that, before it had heard of a new number. The row was then missing there for good.

**Cause.** Replay takes the delete along to the new key. The undo named only the keys that its author knew.

**Fix.** The undo follows the delete (`MovedDeletes`).

**Test.** `4-an-undone-delete-follows-a-new-key`, `4-an-undone-delete-follows-two-later-keys`.
