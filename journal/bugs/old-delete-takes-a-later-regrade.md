# A regrade woke an old delete, and lost its own row

**Found by** the test run of the core.

**How it showed.** North sends back only passed exams, and had deleted its copy of a failed one. South, which accepts north's deletes, regraded it to a pass. The exam was gone at both, for good.

**Cause.** An erasure lasts, and rules tried it with whatever came later. The new grade opened the filter for it.

**Fix.** An erasure is carried only with facts that are no later than itself.

**Tests.** `4-an-old-delete-takes-no-later-regrade`, `4-an-old-delete-does-not-travel-with-a-later-approval`.
