# A real value follows a withdrawn placeholder (open)

**Found by** the tester of guards.

**Seen.** South had a visitor with a placeholder for her passport. The visit ended, north filled in the number later, and south was sent it.

**Cause.** `Following` sends a binding to each neighbour that ever had the placeholder.

**Not tried.** Sending it only while a living fact names the placeholder there. That changes the meaning.

**Test.** `WithdrawnPlaceholderTest.norThatOfOneWhoHasLeft`, expected to fail.
