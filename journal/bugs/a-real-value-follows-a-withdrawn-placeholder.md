# A real value follows a withdrawn placeholder (open)

**Found by** the test run of guards.

**Seen.** South had a visitor with a placeholder for her passport. The visit ended, north filled in the number later, and south was sent it.

**Cause.** `Following` sends a binding to each neighbour that ever had the placeholder.

**Tried**, in the engine and the reference model. For a neighbour with no other, and no placeholders of its own, a binding counted only if the placeholder was still being sent in the
binding's transaction or later. The sender fired the rows that name it to find out, and the receiver decided again, so that a late withdrawal gave the same tables. The leak ended,
also after lost disks, and the number came when she returned. Four more of 1,000 seeds were wrong, because the sender missed rows that match only under their real id, which could be mended.

**Why it was dropped.** The scenario `3-an-edit-further-on-follows-the-real-id` is the counter-example. A clerk at such a neighbour uses the placeholder in an exam of her own, and the row that brought it
is deleted. Her exam must still get the real id. The sender sees the same in both stories, so no rule of its own can tell them apart.

**What could mend it.** The neighbour would have to say which placeholders it has used, also for old data and after a lost disk, and each fill would have to wait for that word. That was not built.

**Test.** `WithdrawnPlaceholderTest.norThatOfOneWhoHasLeft`, expected to fail.
