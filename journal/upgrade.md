# Opening the first core's data

## The problem

The second core stores other rows, and its log means something else. A marker of the first core sits in the row as it showed, after
its placeholders were replaced; one of the second sits where the fact is spelt. Patches now have a reference, and gathered values a run.
Neighbours keep old pages encrypted, so only their owner can convert them, and perhaps only after it has lost its disk.

## How it was measured

The first core's simulator played 900 random cases, and its scenarios were run. Their disks were saved at the end, and again in the middle
of the traffic: 1,744 networks, each with the tables and holds at which the first core came to rest. The second core then opened them, all
at once or one peer every 15 seconds. The harness needs both cores, so it is not kept. `UpgradeTest` keeps one network with every kind of edit.

## The log

Respelling each marker needs the old derived rows, which a returned deposit does not have. So a page is converted by itself, and its markers
are *wide*: they also count in the rows that bindings lead to theirs. Three guesses about that were wrong:

- A marker beside a real value cut the linked placeholder that the value had to bind, so fills were lost. Such a marker now spares it.
- A gathered or linked fact had shown under another source than the second core gives it. A wide marker cuts all earlier ones.
- Changing the code of a course with an own id cut the code of the placeholder's row, which should only have left. That marker is exact.

Runs do need the pages before, or ten thousand exams would be ten thousand sources of one course. The peer therefore deposits its
converted log again, and prefers such a page to one that it converts alone.

## The derived rows

| option | result |
|---|---|
| drop them, and recover as from a lost disk | not built. A recovery needs every neighbour, so one laptop in a drawer stops its campus, and an offline laptop shows nothing |
| drop them, and send the log as new | right in the end, but the tables lack all derived rows until every origin is upgraded |
| take them as the neighbours' facts, and replace those by an inventory | edits travel at once, but 51 of 549 networks took over 3 s with a lost disk afterwards, and a run exhausted its memory. Of 33 that were tried again without that disk, 31 still did |
| that, sent back to no peer that it came from, and never covering a real derivation | 26 of those 33 were still over 3 s |
| **show them, let no rule read them, and withdraw each when it is derived again** | 12 of 715 over 3 s |

An inherited fact has no witness, so round a cycle nothing tells it from its echoes. Every peer's copy went round, was joined with every
other's, and each sweep had the rest derived again. Without the old rows, only 4 of those 33 were slow, which is how the cause was found.

The price of the last option is that an edit which needs a row from a peer that is not upgraded waits for that peer. What is never derived
again has to go when all upgrades have had their effect. Each peer sends its log under a repair with the same early clock, so the stable marks tell when that is.

## Results

| of 1,744 networks | |
|---|---|
| the same tables and holds at the end | 1,621 |
| the same but for the names of placeholders | 54 |
| the same rows, other holds | 4 |
| other rows | 33 |
| not done in 6 s, on a crowded machine | 32 |

In 23, a peer showed other rows than before right after its own conversion. Of the 33 with other rows at the end, a sample was read. It had mappings that contradict themselves or are stopped, and overrides of gathered values, which now last
with their run. Not all were traced to a cause. The differences that were compared stayed the same without any inherited rows, so they come from the log and the meaning.

The example network with 20,000 exams at each of three campuses, in 30 MB of stores, answered after 12 s and was quiet after 20 s, with
every row as before. That was one run, with all four peers on one crowded machine.
