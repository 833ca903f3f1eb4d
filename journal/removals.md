# When a removal counts as arrived

## The problem
An edit that has come by a live route counts as arrived, or two connected peers of a triangle could exchange nothing. That is sound for a new value, which beats the absent peer's older copy.
It is not for a NULL, an undo, or a delete whose row the absent peer has merged with another. [Readers saw halves](bugs/a-removal-counted-as-arrived.md), and [old values came back](bugs/a-returning-peer-brought-old-values-back.md).

No judge saw it, since none cleared, renamed or undid anything under a fault. `TwinsTest` now plays a short story twice, the second time with a part of the network away, and compares each step with the first play.
Of its first 400 stories by any authors, 61 failed: 28 with a half, 13 with an old value, 18 with a hold that named connected peers, and 2 with other final tables.

## What was tried
Each line is one run. The waits are the needless ones of `WaitingTest`, which allows 30%.

| rule | result |
|---|---|
| A NULL or an older value excuses nothing, and only an end excuses an end | 12 of 400 stories still had a half or an old value. A later run with the second part had 234 needless waits of 456, against 4 of 112 without it: on a cycle a plain insert also ends echoes of its own |
| A removal excuses if its row has no copy left | A new key's start still excused the end of the old one |
| It takes the other excuses of its message with it | An echo in a later message excused the edit again |
| **It denies all that its edit brings to that table by the same way** | Kept. An end of an older row is also excused only by an end, and a start under a new key excuses no end |
| Any copy that arrives behind a waiting removal voids its excuses | The halves of a split network waited for each other. It now does so only if the copy is really left |
| Any late retraction in such a row denies its edit | The same scenario failed. Not kept |
| **A late part that would change a row with a removal waits while more of either may come** | Kept. Echoes count as "may come" there, since a correction does return to tables that it has been in |

Then 5 of 600 stories by any authors differed. In two of those an absent peer adds its own correction to a new key, which promise 2 allows.

## A NULL that beats older copies
By those rules a NULL waited for the absent peer, which promise 4 does not want. So a peer's later value or NULL in a cell now ends its own earlier one on every route (`OutdatedCopies`).
Both must come from one column of one row there. Without that, clearing a mobile number would end the phone number that another mapping gives to the same column.

Stories with a lost disk had failed in 2 of 800 seeds, and then failed in none of 1,000.

## What it costs
An undo waits for an absent peer that may still tell this one of the undone value, since what it brings back is older than that. So does a NULL that hides another peer's value. Both are listed, and later edits of other rows go on.
