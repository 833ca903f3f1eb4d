# Status left out a stop that withheld the parent of an invented id

**Found by** the writer of the tests for open bugs.

**Cause.** A laptop's copy of a row gets a placeholder parent only in case the copy of the parent is missing, so stopping that rule is not reported. The same was assumed of every parent in a table that the peer has a mapping to.

**Fix.** It is assumed only for a placeholder that is copied. No other rule makes the parent of one that is invented.

**Test.** `4-a-stop-that-withholds-a-parent-is-reported`.
