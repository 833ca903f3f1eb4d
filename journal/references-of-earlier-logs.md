# References of earlier logs

**The problem.** After an upgrade from format 14, a new number and a renewed visit had once left a hold and a missing exam. One story in a hundred had shown it, on real peers, and nobody could repeat it.

**How it was found.** One program loaded both releases, each by its own class loader, and played a story twice in virtual time: once on today's engines alone, and once on those of ddbad5c7, whose stores it then gave to today's. The networks had two or three campuses with natural keys or ids, and a laptop. The two runs had to agree after each step. That program is not in the repository, since it needs the old release's jars.
Four of the first 35 stories differed, and shrank to two or three edits. The visit was a false lead.

| before the upgrade | after it | what went wrong |
|---|---|---|
| A laptop enters an exam | A host with ids renumbers the student | The laptop and its campus held the number, and the others lost the exam |
| A laptop registers a student | Its campus renumbers her, and then a host does | She and her enrolments went from the other campuses |
| The same | Two hosts renumber her, and the first undoes that | The undo was refused |

**The cause.** A reference [names its parent's birth](identity-travels.md) since format 15. Every row that users had entered before lacked that note, and so had all the faults that the note had cured, in combination with numbers that hosts could not give before.

| option | |
|---|---|
| Refuse a host's number for a student with such rows | On paper. That is every student for years |
| The upgrade logs each reference again, with its note | On paper. The log would double, and a neighbour's copy of the old entry would come back in a recovery |
| The author follows only once its parent has another number | On paper. It sends nothing at the upgrade, but others hold the number until a laptop is back |
| **The author's speaker finds the note from who had the number at the insert, and gives it as a patch that moves nothing** | Chosen (`EarlierReferences`). It is derived, so a recovery finds it again |

- A peer that gets such a reference without its note finds one in the same way, since the author may be retired or away.
- The patch is flagged, or each such row would count as moved.
- If nobody had the number then, the note is that of its last ghost. Such an exam was entered while the end of the visit was held. This was the story that had been seen, and the one difference in the first 236 stories with the cure.
- If the insert's support had seen another parent than the one that has the number in the order of stamps, there is no note. That child stays held, and is not given to the wrong student.
- Format 14 pinned another peer's exam to its student's id at a swap. With the author's note beside it, the next swap chased that pin until the last round, and the exam was gone: the cure's own regression, found by the same stories once they had swaps. Giving the pin the note too did not help, since a cascade is still sent home. Such a pin in a key no longer counts.
- Only inserts of format 14 and earlier are looked at, and rows that were taken over, whose support does not tell its format. Leaving those out failed a story in which a laptop had renumbered her before the upgrade. The first form looked at every reference without a note, which would have made each new exam read its gathered course.

**Costs.** The upgrade sends each own row with a reference once more. Each is listed as a reader of its parents, so a parent's new key or other read value steps those old rows. Neither was measured at full size.
Three campuses and a laptop with 200 students, 600 enrolments and 2,000 exams were upgraded in virtual time, once each way, on an overloaded machine. The second line has the other changes of format 17 too.

| upgrade from ddbad5c7 | changes sent | stored afterwards | processor |
|---|---|---|---|
| to format 16 | 25,220 | 13.2 MB | 9.2 s |
| with the notes | 38,420 | 16.6 MB | 12.2 s |

**What is left.** Of the last 260 stories, which had swaps, moves and a laptop that is away, two differed. In half of the others the old release was already wrong, and only the upgrade's own step was judged.
In one, a laptop with ids enters two students, a campus without ids an exam for each in one course, and the laptop swaps their numbers before the upgrade. Its logged cascades flip until the last round, with the notes or without. The other lost an exam when a laptop came back, and was not shrunk.
A row that two peers have entered gets no note, and neither does another peer's move of it before the upgrade.

**Test.** `EarlierReferencesTest`.
