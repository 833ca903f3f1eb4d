# A new mapping sent the whole past

**Found by** the test run of guards.

**Seen.** A new laptop with `--where` had on its disk students who had been deleted or had left its filter before it existed, with their grades and former names.

**Cause.** An inventory fires the rules on each row's whole history, so that the network ends as if it had always had the mapping. The past matters where the target holds a
transaction: the old values stay then.

**Fix.** A mapping that is added gets a *start*, its source's clock (`recovery.Starts`). What had ended by then is left out of every inventory, supply and later firing (`Withholding`).
The target keeps a copy of the start, and gives it back to a source that has lost its disk. If a late transaction ends something that was sent, both move the start back to before it.
This changes the meaning: a new target that holds an old transaction does not show the values that it replaced.
That [went too far](an-added-mapping-took-shown-rows-away.md), and was narrowed.

**What failed.**

- Leaving out all that has ended, in every repair: 6 of 121 seeds went wrong. A sweep then takes back a row whose delete the target holds, and the target's own children of that row are held in its place.
- Leaving out what an unstable transaction has ended. A new peer then had no excuse for that transaction's stuck part, and showed nothing until the absent peer was back.
- Leaving out the past that a repair from further up brings anew, or takes back. The same happened, to all edits that came after the repair. `ChangesUnderLoadTest` found it, and `NewPeerInAnOutageTest` shows it too.
  Claims could mark such rows as needing no excuse, which was not built.
- A copy of the start that the target did not move back. A held delete lost its row once the source had lost its disk.
- Having the target ask for the past when it holds something was weighed and dropped. In a mesh somebody always does, and any laptop could ask.

**Cost.** One more errand on a link with such a mapping, and a counter for each.

**Still open.** A mapping that is changed, renamed or put back keeps its start, for the first reason above. So a wider filter sends the past of the rows that it now selects, and a change further up that of the rows which it derives anew. During an
outage, what has been deleted since it began is sent. If both ends lose their disks together, the start is lost.

**Test.** `UnselectedValuesTest`, `UnselectedSeedsTest`, `RandomChangesTest.mappingsThatAreSparedThePastGiveTheSameWhereNothingIsHeld`.
