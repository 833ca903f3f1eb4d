# A reference that changes hands

An exam names its student by her number. If that number passes to another student and no cascade reaches the exam, its foreign key still holds, and the grade is the wrong person's.
That happens if home never gets the exam, if it was entered offline, or if a campus holds its delete.

| option | result |
|---|---|
| Let the new number cascade wherever it arrives | Not built. Every exam would need a speaker that reads its parents, and it is a new meaning |
| **Count it as a broken foreign key** | The same hold as without the second student. `PassedKeys` is the one test, for admission and for the oracle |
| Also if the first student was deleted | `3-the-last-parent-to-go-is-kept` failed. Entering a deleted parent again must lift the hold |
| **Then only if an entered value differs between the two** | It passes. A student who is entered again with a corrected name is held like a newcomer |

**Which parent was meant.** First it was the one that had the number at the child's stamp. That misses an exam which is typed offline after the change. So a new row now notes the births of its parents, and its copies carry them.
It notes only derived parents that it names by number: an own one is not renumbered unseen, and an id stays with its row.

**What failed.** The first test asked whether the former parent is alive today. A later delete then changed the verdict on rows that no trial looked at again, and holds depended on the order of arrival in 13 of 150 runs of
`a-hold-for-its-order-becomes-the-first`. It now asks about the moment at which the number was taken, and none fails.

The first finder also looked only at rows whose values had changed, and skipped own transactions. `simulate --with foreign_keys,key_reuse` then had 8 wrong seeds in 500. Another row can have the same values, and an own edit can make the fault.
