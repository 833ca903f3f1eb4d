# A campus kept no copy of a mark that a relay had looked up

**Found by** a tester, on real peers.

**How it showed.** Three disks were lost. A fourth campus had shown a mark of the office's scale, and its row was taken back.

**Cause.** A mapping within the relay had looked the mark up. What that rested on was told to admission, and not to the messages that followed.

**Fix.** `Replay` passes it on to the speakers that it wakes. Those messages name the scale, so their receivers keep it, and wait for it if it is hidden there.

**Test.** `1-a-mark-that-a-relay-looked-up-outlasts-three-disks`.
