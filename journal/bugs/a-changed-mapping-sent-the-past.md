# A changed mapping sends the past (open)

**Found by** the fixer of [new mappings](a-new-mapping-sent-the-whole-past.md), who left it open.

**Seen.** A filter was widened from Arts to Law. Its target was sent the Law students who had been deleted years before, and the former values of the others. A further column came with all its former values.

**Invariant.** A value leaves only if a mapping has selected it while in force.

**Cause.** A changed mapping kept its start, because its target may hold a delete and must be given that row again. So it also gave what it had never selected.

**Tried, and taken back.** The source asks the target which entries it has had from it, for which table (`EntryList`, `SentEntries`), and gives the inventory once it has the list. Of what had ended by the change, only listed entries go.
An entry's token is the same under any mapping, so this also holds if keys or scales change. A `NOT NULL` column of a listed row is given too if the target has had an end of the same transaction, or a held delete
would leave the row without it. What is sent later with an older end is added to the list. A source that loses its disk gets a new list with its supply.

| option | why not |
|---|---|
| The target keeps its ended rows, and the source gives none | They would stay in the old scale, and go with the target's disk |
| The source stores its former rules, and runs them | The core cannot read a definition, and the list of rules would grow with each change |
| The source marks what it sends | A write more for each value, no marks for existing data, and none after a lost disk |
| The list names rows, or cells | A changed key loses a held row, and a second change sends the past that the first kept back |
| Only inventories go by the list | Tried. A filter on another column gets new verdicts, which fire the rule before any inventory does |

**Faults of the first version.** A comparison of two networks of real peers, one of which had its mappings renamed, found an exam without its faculty. The exam was the target's own, so its existence had never been
sent back, and was not on the list. A value that came without its row now lists the rows that it rests on (`ChangedEchoTest`).
A second one lost a held course that 300 exams had gathered: after a lost disk another exam stood for it. A gathered fact is now listed by its transaction too (`ChangedGatheringTest`).

**Its cost.** The target walks its rows once, and sends 8 bytes for each value that it has from the source, which stores a key for each. The inventory waits for that. A target that holds an old transaction does not show
replaced values that it never had.

**What it left.** The past goes as before if the change comes with an upgrade, if the target loses its disk before its list is in, if both lose theirs together, and for transactions that were still queued for the target.
An entry that is listed may be sent under a new key or in another column, and a relay sends the past of all that it has gathered from a transaction if the target had any of that.

**Why it was taken back.** A test run of the fixes widened a filter to a student whose later update the target then held. Her former name was past, and was not sent, so she had none. That held the old transaction
that had entered her, and all its other rows left the target. Keeping back a replaced value is safe only if the target will not hold its replacement, which the source cannot know. An entered value comes before a leak.

**Test.** `UnselectedValuesTest.norWhenAFilterIsWidened`, expected to fail. `WidenedFilterTest` has the test run's case.
