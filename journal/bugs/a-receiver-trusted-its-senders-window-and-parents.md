# A receiver trusted its sender's window and placeholder parents

**Found by** reading the code. A neighbour with altered code could fill an inbox without bound, or give a row of any table as a placeholder parent.

**Cause.** Neither was checked.

**Fix.** The receiver hangs up on an inbox of over 16 windows, and on a row without a mapping. No honest frame has either: a placeholder parent leaves its peer only by a mapping. A recovering peer does not check its inbox, which keeps the messages of several connections. The values that a neighbour gives to placeholders are still not checked.

**Test.** `FrameChecksTest`.
