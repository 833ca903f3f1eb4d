# The console mixed up people and their rights

**Found by** a tester who had not written the code.

**Seen.** A second person's token saved the first one's open edit, and showed her doubts. A hidden grade read NULL, beside an Edit button. A refusal named no column, and a save that hung locked the editor without a word. No page led to a deleted row.

**Cause.** The page knew one user for its whole life, and rights only by table. Every broken rule was told to a person in general words, since the engine's may quote hidden rows.

**Fix.** Another person's token loads the page anew, and doubts are kept by name. `why` and history say which cells are hidden or writable in that row. A refusal is passed on if it quotes only what she typed (`OwnWords`). A table links to its removed rows.

**Test.** `ConsoleOfClerksTest`.
