# A laptop took a seal ahead of the messages that it covers

**Found by** a tester who had not written the code.

**How it showed.** A laptop whose link ended just as rows arrived showed a student without the exam of the same transaction, for as long as it was offline. A laptop that was committing a large import showed such halves for a moment, with no fault at all.

**Cause.** No transaction waits for a laptop, so a seal is true there only after all that was sent before it. But a seal acted when its frame was read, while the messages waited in the inbox, which a lost connection clears and a long turn skips. Two special cases had covered other ways to that.

**Fix.** At a laptop, seals wait behind the messages, and are lost with them. Both special cases are gone.

**Test.** `TwinsTest`, whose laptop leaves as frames arrive.
