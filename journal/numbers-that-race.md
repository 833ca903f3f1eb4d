# New numbers that race

**The problem.** [Identity travels](identity-travels.md) made a host's new number a correction. It was still addressed by the key that its author saw, and nothing but a row's home knew that a number was taken.
`one-database --judge LEDGER --without SHARED,FLAT --with OTHERS_NAMES --seed 30000 --seeds 400` failed 34 times at 7673e4d9. All 30 shrunk histories were read, and sorted by cause.

| cause | histories | cure |
|---|---|---|
| A number typed under a key that the row has left, or leaves by an undo, moved nothing; or an undo wrote the former number as a new correction, which beat later ones | 18 | `FormerKeys`, and a take-back that goes nowhere |
| An undo at a host with ids showed nothing until home had answered | 2 | The name that the sources gave before |
| A reference lost its parent's birth when a home with ids had no way back | 2 | `Inheritance` keeps it for any `UNIQUE` column |
| The end of a row under a corrected key buried the support that had just come there | 2, and `IDENTITIES` 320 | `Transition.hasBeenFollowed` |
| A row with two predecessors that were equally like it had the edits of neither | 2 | It has those of both |
| A newcomer merged for a hop with the row that was leaving its key | 1 | `OtherRoutes` reads the rows as written |
| An own name of a host with ids stayed replaced after the later one was undone | 1 | `Merge.wasLeft` asks what the name needs |
| One transaction renumbers a copy and deletes it, which the contract leaves open for values too | 1 | None |
| Not about numbers | 1 | |

## A number belongs to the row

| option | result |
|---|---|
| Pass the edit on once, as `StrayEdits` does for values | Not built. It serves a number that comes after an unseen one. If home later undoes its own number, the row returns to a key that has never heard of the host's |
| **The key under which it was typed goes on giving it to the row, wherever that is stored** | Chosen. With the take-back, 18 histories passed at the first run |
| Also pass on every correction that has come home to a key which the row has left | Not built. A relay's ghost does not hear that a number was undone, so that number would win for good. Only those are passed on that came after the row had left |

A number that was typed after the visit had ended, in the order of stamps, was lost too, and no judge drew that. The ghost now takes it home.

An undo must show at once, although the source gives the row under the undone number until it has heard. The edit that does so was a correction with the undo's stamp.
It now has the verb of an insert, so no mapping returns it, and counts only against the support that it was made for.

## A number that is taken

A host gives Ada the number that her home gives to Cy, unseen.

| option | result |
|---|---|
| Home refuses the number, and its refusal travels | Not built. The host stops sending what has been refused, home's reason goes, and the two chase each other unless home remembers. A home with ids would no longer hold the transaction, which promise 3 asks for |
| Hold the transaction at every peer | Not built. A hold hides nothing from mappings, so the peers beyond would still merge the two |
| **Each peer keeps two inserts of one origin apart by itself** | Chosen. It needs no memory. Where the number is the key, the row stays and is listed. Where rows have ids, mappings read the former number, readers see both, and the usual hold follows |

All 32 combinations of keys or ids, a pair, a triangle or one way, and both orders of stamps pass. Three things failed on the way:

- The code's directory gave Cy the id of Ada, who had that name. Two inserts of one origin now never get one id.
- On a triangle, Ada's copy by the longer route merged with Cy for one hop, and Cy went round the cycle with her birth for good.
- A host with ids may merge two courses on purpose, by giving one the other's code. Three scenarios said so. The log did not tell that from a race, so such an edit now notes that its author saw the other's name.

If the corrector does not have Cy, and passes Ada on to a third peer that has, the two are still one there. That peer lists a collision.

## What the realistic networks had switched off

`Rel.hasOneRowForABirth` was false as soon as a mapping of exams named its student in its head, as every consortium with ids does. So `OtherRoutes`, `StrayEdits` and the edits of an earlier visit did nothing there, while the ledger's networks mostly had them.
A head that only names a parent no longer counts. That, and a look at the row's last visit in `IdChoice`, keep a filled id through a new number between two visits.

## An exam that follows while something else waits

An own new number showed at once, but an exam that followed it carried a regrade which was still on its way, and so was filed with that. It was missing until the regrade showed, once for 12 seconds.
It now shows with the number, with the values that readers have under its stored key. In `term --seed 2000 --seeds 60 --rate 10`, 6 seeds had such a gap, and none has now.

If it is the exam's delete that is on its way, mappings no longer have the exam, and nothing takes it along. The new number is then refused until the delete shows (seeds 2047 and 2050).
Logging a cascade would let the number through, but the exam would vanish before the rest of the delete's transaction.

An own exam for a student whose new number is held follows her for mappings, and not for readers: its patch is hidden for as long as that number is.

## What fresh seeds and generated scenarios found

`IDENTITIES` failed 8 of its first 2,400 seeds after all this, and then 3 of the next 2,000. A throwaway generator wrote 1,300 scenarios in which a host edits exams while new numbers are held, since no judge allows a hold.

| what went wrong | found by | cure |
|---|---|---|
| A correction was orphaned if its exam had never had, in the order of stamps, the key that it was typed under | 7 seeds of `IDENTITIES`, and `term` 2050 | An exam whose parent has moved counts as moved, whoever has renumbered it and wherever it has followed |
| An own exam that had been renumbered and renumbered back vanished when it next followed | `IDENTITIES` 2106 | Its corrected key was made from its first insert, which had ended. Ended ones are left out |
| An exam that was entered while a swap waited or was held erased another | `IDENTITIES` 2738, and 6 of the first 900 scenarios | An insert replaces a held own row under its key. One that readers have under another key is not held |
| An own exam could not be regraded while its student's second number waited | `term` 2050 | The edit is also written where readers have it. At first that copy came back with a later number, and so it now counts for that stay only |
| A host with ids swapped two campuses' students on a triangle, and one's exam went to the other | `IDENTITIES` 5398 and 5892 | A code was left to find its row by itself, while the other's copy on the longer route still had it. The exam now gets its parent's id meanwhile |
| A laptop's late number was taken for the end of her enrolment, which was then kept. The host had her twice in the past, and lost her id | `term` 2050 | A guard that has only followed its parents is not kept |

Two of these cures made faults of their own, which other judges found within the hour. The name from before an undo also showed for a code that had only come round a ring (`TWINS`). And a ghost with a late number addressed its other corrections by that number, which lost them on a ring. Such a number is now listed.

| judge | 7673e4d9 | now |
|---|---|---|
| `LEDGER --without SHARED,FLAT --with OTHERS_NAMES --seed 30000 --seeds 400` | 34 | 7, of which 4 only during an outage |
| `IDENTITIES` | 1 of the first 400 | 1 of 2,000 fresh seeds, from 7000 on |
| `term --seed 2000 --seeds 60 --rate 10` | 14 | 6 |

The last column includes other work of the same day, and a seed of `term` tells another story with each change.

## What is left

Most of this has been [cured since](numbers-given-over-numbers.md), and the seed of `nested_ids` did not flip after all.

- A swap can lose an exam beyond a relay whose exams have ids (`IDENTITIES` 8656). Its copy follows a round late there, so the two exams are one for a hop. That came with 4058c19a.
- A host that fills an id offline, after the visit has ended and before it hears of a new number and a second visit, finds that id listed as an orphan (`term` 2043). A row takes the id of its last visit only if that was filled by then, since any other id may be named by edits in earlier logs.
- If the corrected number is taken, a regrade that its author typed under that number meanwhile is listed as an orphan. The exam has never had that key, and nothing has moved it.
- A home with ids that changes a student's id takes her number along as its own. If it has not heard that the number was undone, that stays (`LEDGER` 20304).
- An undo that is made offline shows the key from before the undone number, although another peer has given a later one (`LEDGER --without SHARED,FLAT --with OTHERS_NAMES` 30353). Returns for a key that the row has left are not passed on, for the reason above.
- A swap at a relay of a diamond can hide both students there while another peer is away (30045 of the same).
- An exam from a peer without a table of students names no parent, and is held. Giving it to whoever had that number last would also take the exam of a newcomer who is yet to be entered.
- Seed 1 of `nested_ids` spent a quarter of its iterations in `Succession`, which asked the index of births again for each former key. Asking once took the run, with its judges, from 219 to 186 million. That is still far above the 50 million of ddbad5c7.
- With the day's other changes, that seed is over its limit. It takes 348 million and sends over 2 MB, so something flips. It is `TakenKeys.lessTakenName` on rows that are not the peer's own: for own rows alone the seed passes with 163 million, but a host with ids then merges the two students again.
  These did not help: leaving out names that are references, corrections that a source gives, rows of several births, and rivals that are corrected, are moved or have their name by the same edit.
- In the end it was [limited to own rows](taken-out-again.md), since traffic that does not end is worse.
