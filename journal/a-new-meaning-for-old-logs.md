# A new meaning for old logs

**Problem.** The fixes of values and of row identity change what the rules make of a log. A store of format 6 is full of facts that were made the old way, and some of them are the bugs.

| option | why not, or why |
|---|---|
| Leave them | Peers would never agree with one that has recovered a lost disk, and wrong grades would stay wrong. On paper |
| Recover as from a lost disk | One laptop in a drawer stops its campus. On paper |
| Convert as from format 4: inherit the rows, and send the log anew | No mapping reads an inherited row, so edits wait for peers that are not upgraded. Format 6 has witnesses, which makes that needless. On paper |
| **Count every rule as changed** | The peer answers at once, and the inventories of a change of definition do the rest, link by link. It is one constant, `Rulebook.MEANING`, in the definition's fingerprint and in the rulebook's hashes |

Its price is that of changing all mappings at once, with the limits of [a change](../docs/changes.md#while-peers-differ) while it is followed. It also binds the encodings: all that format 6 stored must still be read.

## How it was measured

The simulator of d496f29 played seeds 0 to 499, without lost or full disks and hot rows. The disks were saved at rest for even seeds, and up to 49 ms after the last edit for odd ones. Seven seeds were too slow or wrong there.
Today's engines opened the other 493, all at once or one every 15 s, and their tables and holds at rest were compared with today's reference model. The harness needs both builds, so it is not kept.

| rules | right | over 200 million iterations | wrong |
|---|---|---|---|
| one of the fixes, and so nearly all tokens as they were | 492 | 1 | 0 |
| most of the fixes, and every token new | 461 | 32 | not seen within the limit |
| the same, and `RuleText` | 486 | 6 | 1 |
| nearly all fixes, and `RuleText` | 486 | 7 | not seen within the limit |

**The wrong guess** was that new tokens only cost sending each row once more. They were hashed from a record's text, so the first new field of `Rule` changed them all. Round a cycle the old and new copies of each fact then meet in every join.
Twelve of the 32 were given 3,000 million iterations: nine ended right, two had not ended, and one ended with another value for a course's credits. `RuleText` now spells out what a token depends on, and gives the old text for a rule that gives the same facts.

The wrong one, seed 406, is a ring of six campuses round which the credits of a course go from exams to courses and back. It was not traced, and is among the slow ones of the last row.
