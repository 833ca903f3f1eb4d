# An undo after a retirement failed the engine

**Found by.** The test run of an operator's year.

**Symptom.** North had deleted a laptop's row, and the laptop was retired. The undo of that delete made north `failed`. Its client was told to send it again, and while it did, 72 of another client's 74 edits were refused.

**Cause.** An undo asks whether the row's origin accepts the delete, and looked that origin up in today's network.

**Fix.** A retired origin accepts nothing, so the undo goes through. The row stays away, like all of that peer's.

**Test.** `RetiredOriginTest`.
