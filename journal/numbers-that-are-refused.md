# Numbers that are refused

**The problem.** Three rounds of special cases had not made a host's swap, or the undo of a number, right. `one-database --judge LEDGER --without SHARED` failed 24 of 2,000 seeds from 830000 at 3925fc24.

## Where they go wrong

A throwaway generator drew small stories on nine networks of two to four peers, with five kinds of key, and the ledger judged them.

| story | failed | where |
|---|---|---|
| A swap or a passed number, half of them undone | 21 of at most 900 (the run was cut short) | None on a pair. The five that are known to be wrong without an undo all had another peer's student |
| One or two numbers, and their undo | 35 of 700 | None where home undid a number over its own. Most showed the wrong number at the undoing peer itself, during an outage |

An undo only stops saying a number. The former one must come from home again, and each relay keeps the undone one until then. A number that is typed back needs no answer.

## The rules

| option | result |
|---|---|
| Refuse a host's swap only if some peer is beyond a relay | It cost two scenarios. But on a triangle with one peer away, the host itself lacked an exam |
| **Refuse it among three or more peers**, also for a newcomer, and counting peers that only give rows (`PassedNumbers`) | Chosen. Nine scenarios and seven histories now take separate transactions. So no test replays such a swap from an earlier log |
| Make each undo of a number a new correction | Not built. It would beat numbers that its author had not seen, as it [did before](numbers-that-race.md) |
| Refuse every undo of a number at a host | Not built. The plain one at a neighbour is right |
| **Apply the undo, and refuse it unless the former number shows** (`UndoneNumbers.watch`) | Chosen. One check of the result took the place of a condition for each story |
| **Also refuse it beyond a relay, over a host's number, and for most swaps** | Chosen. These show well at first, and go wrong elsewhere |

A home's undo of its own swap looks plain, but is refused beyond a relay too. With that one condition taken out, 7 of 400 such stories on lines of three or four lost an exam. Five were the undo's doing. In two the swap itself was wrong, which is [cured](#a-homes-own-swap).

An attached database has committed its swap already. That is held until the numbers are swapped back (`AttachedSwapsTest`).

## What the way on costs

These figures are from before [the three were paced](numbers-that-overtake.md).

On a triangle with ids, a laptop and five exams, three transactions in a row took 50 s of a core, and 58 s at 3925fc24. With each arriving before the next they took 14 s.
Each was run once, and includes the start of the JVM and the rest of the story. The profile is flat, so we guess at the number of rounds. The cause was not found.

## What was cured beside that

Each was traced by printing every event of its rows, and is a history in `lab/histories` or a scenario.

| what was believed | what happened | now |
|---|---|---|
| A placeholder names the row that its author saw | A late course took it away, and the filled id with it | A fill notes its row's births (`StrayFills`) |
| A renumbered row's copies may end as a deleted one's do | A correction that had come only in an absent peer's copy left home | It stays until its sender next speaks (`BuriedCorrections`) |
| A parent is read by one life | It lacked the number that was typed under a slower copy's code, and its exams were held | It is merged with its own copies |
| Only an own number can be outdated beyond a relay | Another peer's gave a square the student twice | Both are |
| An ended exam's reference still spells its student | Its regrade went to the number's next owner | Their parents' births are compared |
| A child that is entered anew says something of its parents | A move without a way back was lost | The move has seen that |
| An echo stands while its transaction's edits do | The exam's own reference kept a cleared name alive | The value itself must stand |
| A flat exam's name is its own | It took her name along to a new key, beyond any undo, or to another student | What a parent has returned stays the parent's |
| A late end of a copy is the end of a visit | A copy was kept under an undone number | Not if its row goes on under another key |
| A flat neighbour can give several students for one birth | A note and a filled id were lost between two visits | The route tells them apart |
| A child that names its parent is a second row | A filled id did not come back with its code | It is none |
| A delete moves on only once its row has gone | A hidden exam was back while a route was behind | It moves at once, and only once |
| A flat exam's ghost may return any correction that it had | An undone exam leaves no ghost at its author, so nothing took the name back | An inherited one counts only while its source's ghost repeats it (`Ghosts.lessUnheard`) |
| A ghost's parent hears of all that is cleared | The NULL was typed under her later number, and the name stayed on the exam | Her heir is asked |
| A reference that an edit has written is a move | A cascade in an exam with an id made her name younger than its own source. It went round a triangle, and was lost | One that only follows its parent is none (`Inheritance.onlyFollows`) |
| What an update replaced is under the row's present key | An undo in an outage showed NULL, or a ghost's echo | Former keys are read, and that echo ends with the undo |
| A buried correction counts only while no support does | A new id keeps the key at a relay, which dropped the remark | It counts beside its own row |

Two undos are refused instead. A NULL on a flat exam has been accepted for her name before any name has come to it. And a home's undo of a number takes only the host's later number along, not its other corrections.
Passing those on too was not built, since they would then be stored under two keys.

A second batch had one cause: an own exam is stored under one key and shows under another, and an edit stayed with the wrong one of the two.

| what was believed | what happened | now |
|---|---|---|
| An author's new key for its exam outdates all earlier moves | A new code for the course took another peer's move back | The move is passed on for each reference that has kept its parent (`UnseenKeys`) |
| An author deletes its exam under the key that it shows under | Under an unseen code it only ended, so a slower copy followed her number and joined the next exam | The delete and its undo go to that key too |
| A move's delete has seen all until its row got that key | It took an older regrade along, which its author had not seen | It has seen the inserts |
| A moved exam's forerunner leaves as it comes | The author's was stored under an older or a later key | All own ghosts that it has replaced count |
| A row comes to a key once | It had followed its parent there before its author entered it there, and lost a NULL | Both times count |
| A hidden row hears of its next key under its last | Its home had deleted it, and undid that after a new number | Its delete waits for it under any key. Doing so for a row that home had moved since hid another exam in a scenario |
| A NULL clears only what was typed here | A neighbour's ghost went on sending the cleared name | It clears those corrections too |

The ledger was wrong in four places, and a second reader accepted each change. A name that is typed on two flat exams outlasts one. A name that ends as it began is compared with what its author saw.
A NULL is settled only when the value's author has heard. And an exam's move may be a delete and an insert, which an unseen delete need not take.

## A home's own swap

Three known issues passed a number at its home. We meant to refuse that, but variants showed that two were as wrong with a transaction for each number, so a refusal had no way on.
In each, two exams of one course met under one key, for a different reason.

| what happened | now |
|---|---|
| Ada's visit had ended, so her exam kept her number at the host. Bo's followed him onto that key, and only one spoke | A child does not follow onto one whose parent has left before, or onto one that is kept back in turn (`Referents.isKeptBack`). Home resolves both by their births. All 24 variants failed before, and pass |
| An exam with an id followed its student by her id. That is made from her first code, so it did not make way for the next owner's. No outage or earlier number was needed | It follows by her present code, if she has come under that |
| An absent peer's copy had followed its course. It was then displaced from the old key as a slow copy is, and took the followed row along | A copy that has followed is not displaced |

Of 120 fresh stories of this kind on lines, triangles and diamonds, 4 failed before, and one after these three. There the relays displaced the absent peer's copies before those could follow.
So a copy is not displaced by one that was written for another parent either, and all 120 pass. They were no longer fresh for that last cure.

Two forms of the second cure failed. Using the code only where the id is made from the old one left the swap wrong: for a round the id is the other student's, and the exam never came to rest.
Using it always made a home with ids refuse its own swap, since no code is bound to a row that was entered there.

## What failed

- Keeping a ghost's correction while its heir lacks that route was not built. A route that has ended for good would keep an undone value for good.
- On a triangle whose home lacks a column, the other two take each other's NULL for an echo, and take their own back in turns until round 40 of every insert. Letting that NULL stand changed nothing, since a speaker remembers only what it said before the transaction.
- A regrade that a move had not seen was lost if the mover has recoded the course. Neither a later end for the ghost nor a delete that has seen less cured it alone. It had two causes, which the second table above has.
- `UnseenKeys` was first run as part of a row's whole speaker. That also buried the copies of an exam which had only got a new key, so it now runs beside `Referents`.

## Results

| seeds of `LEDGER --without SHARED` | commit | differ |
|---|---|---|
| 2,000 from 830000 | 3925fc24 | 24 |
| 2,000 from 840000 | with the first refusals and six cures | 6 |
| 2,000 from 881000 | 754f6f42 | 11, of which 5 stay wrong once all are online. Each fails at 3925fc24 too |
| 500 from 7720000 | with the second batch | 3. Each fails without that batch too |

The last three lines are fresh seeds, and the ledger's changes count in them. No run shows that the later cures have lowered the rate.

## What is left

The histories with a `known gap` in `lab/histories`, and the rows of the [known issues](../docs/known-issues.md) that name them.

- **A move of another peer's exam** is still a delete and an insert where exams have no ids. Making it a correction would take several special cases away.
- **An edit between an unseen move and its author's next number** is lost (seed 881755). That number ends the edit's mark and repeats the value as an insert, which the moved exam does not read. Reading such values from the author's last ghost was not tried.
