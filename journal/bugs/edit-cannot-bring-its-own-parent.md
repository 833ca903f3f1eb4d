# An edit could not refer to a parent that its own transaction derived

**Found by** a test run of plain use.

**How it showed.** A mapping within the peer gives each reader a card. A transaction that entered a reader and a loan on that card was refused.

**Cause.** Foreign keys were checked on the drafts, before any mapping had run.

**Fix.** That check leaves out parents in tables that the peer's own mappings write. The transaction is run and admitted before it is answered, and a missing parent refuses it then.

**Test.** `3-an-edit-may-bring-its-own-parent`.
