# An edit that ended a binding left rows under a placeholder

**Found by** the simulator. It had only counted wrong reads at a peer with bindings and an incomplete own edit, and now fails them.

**Seen.** A student was deleted, renamed or undone. Until that had gone round the cycle, her echo showed as a row of its own, under a placeholder. At another peer the same came of a delete that showed by an excuse.

**Cause.** Three, found by shrinking the failing seeds.

- The binding rested on the deleted row and ended at once. The echo rested on it too, but got its end only from the neighbour.
- The end of a binding ends the copies that it has placed, and that counted as the delete's arrival in their table. It excused the stuck ends of the rows themselves.
- A transaction of 2,000 edits or more did not wait for the hidden ones that it relied on, as a small one does. The simulator's small limits make two edits large.

**Fix.** An own edit that ends a binding gives its ends at once to the rows that have the placeholder (`Bindings.endEchoes`), and a row that is to go does not outlast its binding (`Opening`).
An end of a placed copy is no excuse. A large commit is dropped before its merge and run again, like a small one.

At first nothing at all outlasted such a binding. A neighbour's own binding then went before its row, and a living exam lost its grade and got the undo held. So the rule is only for rows of tables that lose their existence.

Of 1,000 seeds with cycles and invented ids, 11 had a wrong read before, and 4 after the first two changes. Those were single runs, and the second counted 56 seeds as too slow.

**Cost.** A large commit that relies on a hidden transaction is run twice, and waits up to four seconds.

**Test.** The kept cases `an-own-edit-unbinds-what-lingers`, `an-undo-leaves-a-bound-echo`, `an-own-delete-takes-its-bound-echoes-along`, `a-neighbours-binding-lingers-with-its-row` and
`an-excused-delete-unbinds-what-is-stuck`, and `HiddenDeleteTest.aLargeImportWaitsInTheSameWay`.

**Left.** An echo that does not rest on what the edit ends, and goes only by a verdict further round the cycle, still shows for that lap. `OpenCasesTest` has two such cases.
