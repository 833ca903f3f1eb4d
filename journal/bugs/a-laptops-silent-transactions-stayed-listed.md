# A laptop's last transactions stayed listed as waiting

**Found by** `serial --only 700297 --edits 100`.

**How it showed.** After its campus had recovered, until the laptop's next edit.

**Cause.** The recovery noticed all that it had deposits of. One that sends nothing is sealed only with a later one.

**Fix.** Only those are noticed which the laptop has said to have sent.

**Test.** `TransactionsInRepairsTest`.
