# Histories that still differ from one database

- **Found by** `one-database`.
- **How it showed.** An exam keeps an undone or outdated move, a rename is held, or an undo is refused. Each takes another campus's exam, ids, and a ring, an outage or an undo.
- **Cause.** Mostly a corrected key that lives on in its own echo. Not all were traced.
- **Fix.** None yet. Calling a cascade that has come back to its author an echo did not end the one in `a-passed-code-is-undone-above-*`.
- **Test.** The files of `lab/histories` with a known gap. The undo of a second move and that of a merge are [cured](../deletes-and-undos.md)
