# What a wait may be, and how it is judged

## Three judges were too mild
| judge | allowed | allows now |
|---|---|---|
| `ReportCardsAreWhole` | any later edit to pass any undo | that only while the undo is listed as held, as promise 2 says |
| `WaitsNameAbsentPeers` | any name for 10 s after a campus had left or returned | that only for 5 s after one has left |
| the oracle of holds | any holds at a peer where a child might refer to a kept key | nothing: such a child is a fault (`KeptKeys`) |

With no allowance at all, 11 of 160 seeds failed. They showed three bugs: [an undo in half](bugs/a-hidden-regrade-excused-an-undo.md), [an older grade](bugs/a-relays-older-copy-passed-for-an-undo.md), and [a wait that outlasted its cause](bugs/a-repair-waited-for-answers-that-had-been-given.md).
One was the record's fault: a lagging peer's frames come up to seven seconds after its fault has ended.

## Why a wait cannot always name the right peer at once
North's transaction has reached south, and is not sealed. Either north has gone silent, or a peer that north waits for has. South gets the same frames in both cases, until north gives up on that peer and says so.
So whatever south names meanwhile is wrong in one of them. It names north, whose word it does lack. That takes two silent peers in a row to be seen, since a seal is overdue only after six seconds.

## Two waits that were listed as bugs
Both are for an absent peer from which a part may still come.

- **A laptop leaves amid a large edit, and its next edit waits too.** It has not said that it has sent all of either. The campus has the same frames whether or not the second has a further part, and promise 2 forbids showing it if it has. Nobody else's edit waits (`VanishingOriginTest`).
- **A peer leaves before its correction is sealed, and another's new key for that row waits.** The same goes for the correction. The new key carries its value, and nothing may show that was made from a hidden transaction. Other edits go on (`OpenWaitsTest`).

A laptop could vouch for each transaction by itself. That would shorten the first wait, and leave it for a link that ends just before that word.

## A large outage is still not told to all
A peer that has never had anything of an origin lists its waits only while few rows are stuck. Three ways were thought through, and none was built.

| way | why not |
|---|---|
| Tell guests the start of a page | They would have notices without seals, and list them all as overdue |
| Send the page to each neighbour of an absent peer | With a hub away, most peers would follow most pages |
| Flood one sample notice for each head, and let those whom it concerns ask | The same if registrations that name an absent campus concern everybody. It needs measuring among 300 peers |
