# Transactions that travel in a repair

## The problem
All that a recovering peer sends is one wave, its [repair](third-repair.md). Open transactions travel in it without notices of their own. A black-box checker on real processes found one that was neither shown nor listed,
and a laptop that called itself unaffected. A run of it takes two minutes. So I played its network and faults in virtual time, at 1.5 s a seed: a ring of six with a chord and a laptop, mostly with sheets one way round and their lines the other, and half of the faults a lost disk.

**Invariant.** A transaction stays stuck until every repair that carries it has arrived everywhere. It was broken in five ways:

| hole | cure |
|---|---|
| A recovering peer answered another repair's messages at once, lest two wait for each other | It puts them off like any other. Repairs that wait only for each other see that on their pages, and end |
| A repair's change left no entry if a resend was to bring it | It leaves one, as other waves' do |
| A message that was queued for an earlier life comes without its body, and so named no repair | It is put off too |
| What an origin had not sealed was named nowhere, so far peers could not list it | Each such transaction gets an entry on the page |
| A recovering campus passed seals on to its laptop, though the queue behind them was lost | It tells none until it has queued all again |

Only messages with something of an open transaction are put off. Else an upgrade, in which all campuses recover together, would write a notice for each row.
With entries for a laptop's transactions too, its campus no longer stops sealing them until its own repair has ended.

## Who waits for a repair
The count is of 150 seeds. *Late* is a transaction that had a healthy route and did not show within 10 s, apart from those that wait with an earlier one of their origin. *Wrong* is a wrong read or receipt.

| a repair's part of a transaction | late | wrong |
|---|---|---|
| needs the whole repair, as before. The third hole was still open | 21 | 2 |
| does not need it | 3 | 3 (both of about 70) |
| needs it, but the repair has no notices for what has its own | 15 | 1 |
| likewise for retractions, unless the peer had recovered with a neighbour | 13 | 2 |
| needs it only then, and otherwise the other parts that rewrite the same row; a recovered peer files it under the repair | 8 | 3 |
| the same, without that last rule (0140ee50) | 8 | 0 |

**A wrong guess** was that a repair's part is like a late part. Peers that recover together must speak from half of their input, and correct themselves. Without its repair, an update showed without its insert, as a row of placeholders.
Such a repair now says so, by resting on itself.

**Another** was that a recovered peer could leave out what an open repair had brought of a transaction that had shown. That ended more waits at 503, and made three first reads go back, since some had shown only by that part.
Seeds in which recovered peers waited 5 s at 503 for an absent one went from 18 to 11 without it.

**The last row was wrong too.** That workload renames no key. `faults --tangled` does, and 2 of 90 seeds showed a sheet without its room (14045 and 14070, on 996d511e). A repair walks the rows by key, so the end of the old row and the start of the new one
come in different messages, and the first excused the notice of both. An excuse is only safe once all that is not stuck has arrived. So **a part always needs its repair**, and the other ties stay. Both seeds pass with that change alone.
It gives back all the gain in waiting: 22 late seeds, 20 with a wait at 503, and none wrong. The test of a rename in `TransactionsInRepairsTest` passes without the cure too, so only those seeds show the bug.

## Open
A transaction waits for a repair that only repeats it, if its peer has left before the seal or had recovered with a neighbour. A recovered peer that had shown it answers 503 meanwhile.

These, and the edits that wait behind the unsealed correction of a peer that has left, have one form: a wave has come whole by a live route, and a second copy of it needs something hidden.
Showing the longest beginning of a wave's writes that needs nothing hidden, if it covers the rows of the rest, would end all three. It shows a state that was never sealed, so it needs its own sweep of seeds. It was not built.
