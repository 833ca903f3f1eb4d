# Entries that part, and numbers that cannot reach everybody

**The problem.** `one-database --judge LEDGER --seed 20000 --seeds 400` failed 69 seeds at 7673e4d9. Shrunk, they were of three kinds: about 40 with a student whom two campuses had entered, 12 with a campus that keeps her name on each exam, and races between numbers.
Besides, a host's new number went home on exams alone where no mapping took the student there, which no judge played.

## Two entries of one student

The first guess was that the renamer's delete of its old key only hid too much. That was a third of it. A merged row passed on one support, under the oldest birth. So south's own entry travelled under north's birth,
and when north's left, two rows had one birth at every peer. Each later rule that goes by births then confused them.

| option | result |
|---|---|
| Refuse a new number for a row that another peer has entered too | Not built. It cannot see an entry that was made offline, which 5 of the shrunk seeds had, and it takes away what the contract grants |
| Give the parting row a fresh birth | Not built, for the same reason |
| One support that lists all births | Not built. It is a new stored form, and has one set of homes, so a third peer's correction reaches only one campus |
| **Each entry travels under its own birth** | Chosen. Its first form, of 60 lines, passed 34 of the 69 shrunk histories |

- `Life.birthOf` says which birth a support is known by. Entries of one origin stay one, as two attempts that show as one result do: apart, `4-a-host-merges-two-courses-of-one-campus` reported a stopped chase.
- At most four entries of a row go along one mapping, or a course that 300 campuses have entered would be quadratic. A fifth still parts when its own campus renames it, since the others stay. What is lost beyond four is that a third peer's new number may miss it.
- `Parting` gives a row the next birth when its first entry leaves, and splits off the entries that a correction is for. A correction names the first entry that its author saw, and its `saw` says how late the last one was. One of an earlier log says nothing, and is for all.
- An own new number ends only the own entry, takes only own values along, and does not cascade to other peers' children. A campus's own reference notes only its own entry.
- Each entry carries its own values and third peers' corrections, and none of another entrant's (`Derivation.lessOtherEntries`). When each carried the merged winners, a campus that was away when the other entry left had no name for the one that stayed.
- A correction goes home to each entry, and is withdrawn from one that leaves (`Parting.hasTakenAway`). A host with ids logs a new name once for each entry, since their campuses follow one by one.

| wrong first form | what happened |
|---|---|
| The birth was shed only in a live row | A row under a corrected key went on under the birth that had left, and the correction went to and fro until the last round |
| The own entry was ended like an accepted delete | Taking the old number back was refused, since a mere new key is no news to such a delete |
| A gathered row that a relay passes on counted as an entry | It has a `latest` as soon as it has a value. Only its support's NULL tells it from an entry |
| A moved row always took its code's id along | Where a campus had its own row under that name, third peers' exams went with the one that left |
| Deleting an own row with an id also hid the other's entry | `3-a-delete-that-frees-its-children-leaves-no-placeholder` expects a placeholder back. Only a cascade does it now |
| A correction was left with an entry with an id that parted, since withdrawing it seemed to fail on a diamond | The cause was elsewhere: the other entry's return went to the home with the strongest value, and not to its own |
| Each entry spoke with the merged row's name | In a swap two exams are one for a round, and each sent the other's student home. One was lost |
| A child of both entries followed the one that had parted when the other was deleted | Tried and taken back. If Bo was entered under Ada's number, her exam would go to him |

## A name on each exam

A flat campus's exam gathered its student at the next peer, which sent her back, so the exam kept its own parent under the old number. Now a head that gathers a parent is only an update of that row,
if the exam's own parent has come from there or another mapping states it (`NamedParent.entryAt`). That passed 12 of the 14 shrunk histories with such a campus. The same holds where only exams are mapped to a home with ids, which had shown her twice during each outage.

A flat campus without a table of students has no parent to note. Its new exam now notes the parent that the copies of her other exams name, if the key begins with the student, and so is held if her number has passed on.
A new number also hides the gathered supports that its author had not seen (`Claim.RENAMED`): they had kept the old row alive, the newcomer merged with it, and Bo got Ada's exam and her name with nothing held.

## The refusal

`KeyTravel` works out, with the rest of a compiled definition, where each parent's number gets to by copies of its row, and where only by children. `KeptKeys` refuses a new number if one of the latter has the row from a table on its route.
A walk over the mappings at the time of the edit was not built, since it would decode all of a network's mappings in one turn.

`LEDGER` has a new feature, `EXAMS_HOME`, and works out the peers that must be named from its own links. It no longer excuses any other refusal of a new number.

For a student who is only gathered and has her number as her primary key, a cure was tried: her exams followed as corrections, and were not entered anew. It was two lines, and right between two peers.
But it made her name a correction on each exam, its undo was refused once the office's edits followed her, and through a relay with a table of students it never came to rest and lost that relay's note. So that edit is refused where anything leads back.
With an id and a `UNIQUE` number it was a correction already, and now also gets home by way of a relay.

## A second pass

Shrunk failures of `LEDGER --with SHARED` were read with every row's events at every peer, which took a minute each. Most had one of three causes.

| cause | how it showed | cure |
|---|---|---|
| An edit names one birth, and means the row | A correction went back with the entry that had left first, in a swap. An edit of the entry that had stayed went with the own one. A new number reached an older entry that its author had never seen | Marks pass to those that stay (`Parting.forThoseThatStay`). An own ghost answers to no later correction for another peer's birth (`Life.isNamedBy`), so `StrayEdits` finds its row |
| Entries with ids are stored apart | A laptop's campus writes an edit in each, and both kept it. The ghost of one took the other's correction for undone. A reference was read from the merged row, and moved the other campus's exam | The copy is undone in the one that leaves (`Parting.speak`). No tombstone is sent for a mark that stands elsewhere. Each entry is read by itself |
| The editor treated a shared row as one own row | A NULL beside a new number cleared the entry that stayed. A cascade hid the other entry of an exam, or stored its grade as the own one | A cascade ends only the own entry if the others follow by themselves. A NULL is for both only if it was typed before they parted |

Refusing a new number for a shared row was weighed again and dropped again. Several of the shrunk histories have an entry or an edit that the renamer cannot have seen, and the others are what the contract grants.

The tail is long. Of the 300 seeds from 30000, whose failures were read, 14 failed before and 7 after the first cures. Of 400 fresh seeds from 53000, 13 failed before and 11 after. One of those 11 was another change's crash, and one was cured afterwards.

`rights` seed 900074 was no parting at all. A laptop's second number was taken, and `TakenKeys` put her back under the key that she was stored under, which her home had given to another student. She now keeps the number that she had last.

| wrong first form | what happened |
|---|---|
| A kept-back row was given its earlier number, and nothing else changed | In a swap of corrected numbers each is kept back for a round by the other. That had been harmless under the stored keys, and now they chased each other until neither showed. No kept test saw it; a fresh seed did |
| A NULL in a transaction that parts was always the own entry's | That is wrong if it comes first. Fresh seeds again, played on the earlier commit to tell old from new |
| The shared edit was dropped when the row is merged | That needs the past, and readers have only the present |

### Exams of a campus without a table of students

`LEDGER`'s flat campus has a table of students, so a throwaway generator wrote 336 scenarios: keys or ids at home and host, three ways to connect the flat campus, either peer renumbering, and once, twice, with an undo, a swap or an outage.

- A host passed on what it had gathered as a support, which kept her at home under the old number. The entry's return carries it now (`NamedParent.onlyRepeatsAnEntry`), but for values that are only repeated: those came back as copies and flipped.
- The first cascade noted her birth, so each peer was left to follow the second by itself. A peer without the table cannot. A cascade now notes nothing on a child that had no note.
- An own row with an id left such exams under the old number. It takes them along if they came after it and a mapping leads back. Without those two conditions four scenarios failed, which expect a placeholder under the old code.
- With ids a swap in one transaction gave each student the other's name, since the exams gather their students under the old numbers for two more hops. `FlatChildren` refuses it, and a used number at a host with ids. That is 34 of the 336, some of which would have ended right. The swaps pass one number at a time at her home.
- In 4 the undo of a number is refused. Typing the old number works.

## Back to the number that joined them

Two entries became one by a new number, a third peer gave the row another, and undid that. Corrections from before the joining were gone (`rights --seed 820049`). The first guess was that the undo was at fault and should be refused.
But typing the old number lost them too, in 16 of 24 generated scenarios, so a refusal would have had no way on.

- `Succession` took in the ghosts that entries had left since the row last came under its key. It now counts from the first time.
- In 4 of the 24 the undo then still had no effect at the neighbour. The row went by one birth under the first key and by the other under the second, so the second's ghost did not see that its row had gone back, and went on returning the number (`Ghosts.hasTakenItsEntriesBack`).

A transaction that renumbered the own entry and then deleted it ended only that entry with natural keys, but both with ids (53002). `Draft.endsOnlyItsOwnEntry` now says so for either, and for the exams that the delete takes along.
Of 240 generated histories of two peers, 50 failed before and none after.

The undo of an accepted NULL is refused, but with ids that check read only the own entry, so the other's value stayed away (30539). It now reads all entries.

## A third pass

At 3925fc24, 35 of the 1,000 seeds of `LEDGER --with SHARED` from 900000 failed. The aim was one rule that ends the kind. None was found.

### The refusal that had no way on

About a third of the shrunk failures began with a third peer's number for both entries. Commit ef2f5e23 refuses that, and tells the user to give the number at each campus. It passed 11 of them, and broke only two scenarios.
But the test of its way on failed: once north has renumbered its entry, south shows a row under the new number, and refuses its own as a duplicate. The third peer's number is the only way to renumber such a student between connected peers. So the refusal was taken back.

### What was cured instead

| cause | cure |
|---|---|
| A third peer's number was one mark, named after the oldest entry, and was lost or doubled when they parted later | It is one mark for each entry (`Following.forEachEntry`), and entries with different numbers part. That alone passed 5 of the 11 |
| A correction is withdrawn from an entry that leaves only by its sender. Until then it showed twice, and a cycle or a name on each exam could make it that entry's own | Each peer gives the entry a tombstone for what also stands in the row that has stayed (`LeftCorrections`). That replaces `Parting.lessLeftBehind`, which only kept it from being sent. It also ended a leak to a limited laptop (`rights` 820028) |
| The ghost of an exam went on repeating the merged student's name, and a copy by a longer route named the home of the entry that had left | `LeftCorrections.besideAGhost`, `NamedParent.hasParted` |
| An entry that parts took its campus's corrections of the other along, and an exam the name that had come back to it | `OwnEvents.takenAlong` leaves both |
| A life keeps the births that have left it. An entry that came back was taken for the other, or found none of its edits | Several small conditions in `Parting`, `Succession`, `Transition` and `Merge`, each with a history |
| With ids, the entry that had left last was told by when it came under its key, and a code leads to the leaver for a round | `Life.lastNamed`, `Referents.stayer` |
| An own NULL stopped hiding the other entry's value under a corrected key, or before its origin had accepted it | `Merge.isOwnNull`, `OwnEvents.leaveAcceptedNulls` |

| wrong first form | what happened |
|---|---|
| The row that has the former name counts as having stayed | It may have come back later. The tombstone then went to the entry that had stayed |
| An entry has stayed if it got its name before the child was written | A cascade writes the reference anew, later than the other entry had left |
| A ghost is silent if its entry is in any larger row | Its tombstones ended a correction that had followed the entry there. Only a row under a taken-back key is |
| An entry has the edits of every ghost that it has left last | It took the corrections of a merged row that it had parted from |

The ledger now leaves five more cases open, each with its reason in `Ledger` or `Standing`, and expects a NULL to clear only entries that its author saw. It also allows the refusals of swaps and undos that came meanwhile. So the figures below are not all due to these cures.

| seeds | code | fail |
|---|---|---|
| 900000 to 900999 | 3925fc24 | 35 |
| 904000 to 904899 | with marks for each entry and the first tombstones | 20 |
| 906000 to 906999, and 908000 to 908999 | each after the cures for the batch before | 17, 17 |
| 910000 to 910999 | likewise | 10 |
| 920000 to 921999 | 794c5fe4 | 22, of which 15 have a row that two peers have entered |

Every batch was fresh, and had mostly new causes. A design that might end them is to keep each entry in a life of its own for good, and merge only for readers, as rows with ids are. That changes every stored row, and was not tried.

## Four seeds that had passed before

Four seeds failed after the third pass, and passed at 3925fc24. We took all for regressions, and looked in vain for the commits. But the ledger had changed too, and it skips a step that it leaves open. So each engine was played under each ledger.

| seed | old engine, old ledger | old engine, new ledger | new engine, old ledger | new engine, new ledger |
|---|---|---|---|---|
| 920860 | passes | passes | fails | fails |
| 920120, 921497, 5420330 | passes | fails | passes | fails |

Only the first was a regression. To compare two commits, play both under one judge.

| seed | cause | cure |
|---|---|---|
| 920860 | Since ef2f5e23 a cascade leaves an exam of both entries to follow by itself. A merged row under a corrected key was not counted as the row that they had left, so the exam could go to the entry that had left first | Only the entries that this row still had are asked (`Referents.lessEarlierLeavers`) |
| 920120 | One campus typed a third peer's number into its own entry. The merged row's key was then no correction, so none went home to the other entry | That entry reads its key by itself (`Derivation.keyOfThisEntry`) |
| 5420330 | A renumbered entry made way for a newcomer, and joined a row that was there already. That did not count as leaving its code, so the newcomer got the same id | It counts (`IdChoice.hasJoinedANamesake`) |

Seed 921149 was cured beside them. A correction that is typed under a former key is passed on to its row, and so is its undo. The earlier correction that the undo brings back was not (`StrayEdits.isRestored`).

## What is left

Seeds are those of `LEDGER --with SHARED`.

- A third peer's value, note or filled id is written for one entry of a merged row, and found through ghosts. It goes with the wrong one, or is lost, if the entries have had further numbers or one goes back to a former one (`a-correction-goes-back-with-the-entry-that-takes-the-first-code`, 908058, 908463, 920663, 920866, 921508, 921796, 921889). A correction that is undone after one entry has ended can come back (902192).
- An exam that two peers have entered follows its parents as one row, by its first entry (904854, 906604, 920459, 920505, 920810). That can also end in a hold or a refusal (921226, 921708).
- An exam that was written for both entries goes back to the first number with either (910511). An exam that is moved to the other entry, or corrected while one goes back, can show twice (906988, 921442).
- A name that is typed on a flat exam which two peers have entered goes when that exam is deleted (921497; 3925fc24 does the same). The steps: `a` has a table of students and enters R1. While it is offline, the flat campus `c` renumbers her to R3, and each enters her exam in C2. Once both are online, `c` corrects her name and deletes the exam, which `a` accepts. `a` shows the first name again. The edit is an update of `c`'s own entry, and ends with that. The ledger takes it for a correction of `a`'s entry too, which promise 4 keeps at home.
- On a diamond with ids, the undo of a third peer's number can end in a hold (920028).
- While a peer is away, a deleted student (908226), a correction (908583) or an exam (910359) can show under the wrong number.
- Two campuses renumber their student to one number in a table that nothing refers to, and a third peer gives the next. That was reported to leave her under both. It did not in 80 generated scenarios. Without `accept_deletes` her homes keep her, as after any new key for such a row.
- An offline flat exam for a number that has passed on is held at home, but mappings read its name, so its campus shows that on the new owner's exams. The gathered claim could carry the noted parent, and be dropped where another has the number. That changes what the commonest mapping sends, and does not help a home with ids, so it was not built.
- A laptop of format 11 that renumbers a visitor logs a delete and an insert. Its campus's regrade of her exam is then listed as orphaned. One of format 14 keeps the regrade. Both were tried by hand, on real peers.
