# Why the shell and the console still follow foreign keys themselves

**Problem.** `ON DELETE` and `ON UPDATE` are walked in four places. Only the first two change a row.

| who | on what | why |
|---|---|---|
| `EditRunner` | the rows that show, with their placeholders | the commit |
| `PictureSheet` | the old rows, during an upgrade | the commit, before the core can take one |
| the shell's `Actions` | queries, with the uncommitted rows laid over them | so that later statements of a transaction see the actions |
| the console's `cascade.js` | queries | to count what a delete takes along, before it asks |

## Options

None was built, so this page has reasons and no measurements.

| option | against it |
|---|---|
| A dry run at the peer, which the shell and the console both ask | The shell would send all earlier edits again after each statement. A script of 2,000 deletes would run two million on the engine's one thread. `LongScriptsTest` demands that traffic grow no faster than the script |
| An open transaction at the peer | State, and a bound on it, for as long as a person thinks. It was [turned down for queries](shell-and-import.md) too |
| A dry run for the console alone | It replaces some 70 lines of JavaScript by a call through both engines, both of their wrappers and the rights of people. The console's forecast of a delete is binding already: `only_expected` refuses one that reaches any other row |
| One generic walk, over each place's own rows | What they have in common is the choice of an action and the child's new cells. The three in Java share the second, in `Table.ForeignKey.cellsOfChild`. The rest is how each finds children |

So they stay. `ShellTransactionsTest` holds the shell to the peer: a random script must read and end the same in one transaction as in many.
