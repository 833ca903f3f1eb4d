# Four faults of replaced placeholders

**Found by** the test run of the clients. In each, a client has read a course's id as a placeholder, and writes with it after it has become 17.

**Invariant.** A replaced placeholder means its real value, wherever a request has it. [Earlier](upsert-under-replaced-placeholder.md) [fixes](upsert-refused-a-filled-reference.md) made that so in two places only.

| symptom | cause | fix |
|---|---|---|
| Importing an untouched export undid the origin's move of an exam | The reference differed from 17 as it was spelt, and was then entered as 17 | An upsert leaves out a placeholder that stands for what the cell has |
| A new line was refused as `foreign_key` | The insert kept the placeholder in its key | It takes the key of today |
| `expect` said that the row was absent, and the upsert beside it replaced a grade | Only the upsert followed the key | A row is absent only if it is so under both keys |
| Of two lines for one row, the later won in silence | Keys were compared as they are spelt | A batch that has both is refused |

An `expect` of a row that is there does not follow the key. An update under that key would fail, and `stale` makes a client read again.

Two such lines still passed if their row was new, or in two batches, until [the whole file was checked with the peer](import-doubled-rows-whose-key-lost-its-zeros.md).

**Test.** `ReplacedPlaceholderTest`.
