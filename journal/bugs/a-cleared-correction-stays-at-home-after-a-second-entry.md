# Open: a cleared correction stays at home after a second entry

**Found by** `properties`.

**How it showed.** A relay corrected a name, a third campus entered the student again, and the relay cleared the name. Home kept the correction.

**Cause.** Probably the second entry turns the relay's return into a support, and the ended return goes on sending its correction.

**Fix.** None yet.

**Test.** `4-a-cleared-correction-leaves-home-after-a-second-entry` is a known gap.
