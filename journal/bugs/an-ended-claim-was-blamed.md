# A transaction was held for a claim that had ended

**Found by** `serial --edits 60 --changes 3 --then LOST_DISK`, seed 355.

**How it showed.** A peer held other transactions after it had lost its disk.

**Cause.** A gathered student lacked a `NOT NULL` value. The blame fell on a claim of her that an edition had ended. A recovery looks only at the matches that show, and blamed another.

**Fix.** `Blame` passes over a gathered claim that readers no longer see.

**Test.** That seed, in `JudgesTest`. Seeds 284 and 370 have [another cause](../what-an-operator-cannot-be-spared.md#a-held-delete-that-is-older-than-a-new-mapping).
