# A needless wait on the plain ring (open)

**Found by.** `VirtualFaultsTest`, in the fourth of its eight seeds.

**Symptom.** Two connected campuses were unharmed, while the next was muted and the one after it dead. A sheet from the first showed at the second after 18 s, where 10 are promised. No read was wrong.

**Cause.** The sheet's grades came to the third campus by the longer of two routes first. Its filter passed that copy, and then stopped it for the better one. So the message that was stuck
behind that campus had the end of a verdict. Such an end is named by its own token and not by an edit, so no live route could excuse it, and on a ring it may come to anybody.

**Wrong guess.** The seed had passed until greetings came to say whether a keeper has been refilled. That only changed which copy came first. The race needs no fault, and five of twenty exams lost it in one run of the scenario.

**Tried, and taken back.** In 848c89b5 the end of a verdict is excused if the transaction itself inserts the stuck row, the row has come to the table by a live route, and nothing in the transaction's rows here rests on that verdict.
Leaving such ends out of the claim would be simpler, but one can also take away another origin's value that only the stuck route has brought. An update of a tested column can still wait in this way.

The test run of fixes then showed a transaction in half: through a join, the stuck end changed another row than those that the test looked at. A wrong read is worse than a wait.

**Tests.** `VirtualFaultsTest` expects the complaint. `2-a-verdict-that-ends-anothers-value-is-waited-for` and `2-a-sheet-shows-whole-beside-a-stuck-verdict` have ends that must be waited for.
