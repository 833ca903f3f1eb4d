# A move never came to rest beyond a relay

**Found by** `one-database`.

**How it showed.** The chase was stopped, and a later new number lost the moved exam.

**Cause.** The copies of an own row under a corrected key were not marked as moved if its peer refers by ids. The relay's new row thus lacked the correction, which ended the move.

**Fix.** They are marked.

**Test.** The history `a-move-comes-to-rest-beyond-a-relay-whose-author-has-ids`.
