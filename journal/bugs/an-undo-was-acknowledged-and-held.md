# An undo was acknowledged, and held for good at its own peer

**Found by.** The test run of the record of requests.

**Symptom.** South, whose grades are `NOT NULL`, undid its correction after north had cleared the grade beneath. It got a 200, went on showing the correction, and listed its own undo as held. West showed NULL.

**Cause.** On a cycle, the value that an undo uncovers may have lost upstream, and is back only once the undo has been there. So an undo was never refused for `NOT NULL`, also where nothing can come back.

**Fix.** It is let through only if an undone cell can decide what comes to that table, as by a filter on a cycle. Asking only whether any mapping leads back left the bug on two-way copies. Where one can and no value comes, it is still held, since the peer cannot know that beforehand.

**Tests.** `3-an-undo-that-would-leave-a-null-is-refused`, `3-an-undo-that-leaves-no-value-is-refused-on-a-cycle`.
