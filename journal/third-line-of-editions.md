# Where the editions are kept

## The problem

Logs and frames name peers, tables and mappings by numbers, which follow from the editions in their order. A peer with an empty disk, a laptop that has missed three changes and a
bundle on another machine must all come to the same numbers. Until now a peer was simply reopened with the new definition, and read its log by shifted ones.

## Options

None of these was measured. They differ in what can go wrong.

| option | |
|---|---|
| Each peer keeps the editions that it has seen | One that has skipped an edition, or lost its disk, numbers otherwise |
| Neighbours hand editions on | A peer needs its numbers before it can talk, and a new one needs an address first. It would also make every peer a way to change the definition |
| Numbers are hashes of names | They need no line, but are long in every route and change with a name. Stamps would still have to be agreed |
| **`.applied` keeps the line, and a copy travels in `peers/`** | Chosen. It is replaced in one step with the definition, and the released way to update a bundle, by copying `peers/` and `mappings/`, still works |

An earlier definition is kept as the files in which it differs from the next, so a laptop adds a few lines. Texts are kept and not numbers, because a kept mapping's text is needed to run its past.
A folder without editions has exactly the released file. Edits that change only addresses make no edition, so a bundle can still have its own.

A bundle never makes an edition: two folders would stamp the same change differently. A disk remembers the stamp of its last edition and a hash of the numbers so far, and refuses a line without them.

## The stamp

A new mapping sends nothing that had ended before its stamp. A source whose clock is ahead would send its last hour. So `apply` asks each peer for its clock, and stamps after the latest.
An absent peer cannot be asked, and that leak is open. A floor that each source sets for itself when it takes the edition would close it, but would have to outlast that source's disk.

## Numbers that stay

| of | given out |
|---|---|
| peers, tables and mappings | In the order of the editions. A mapping keeps its number with its name, or with its text when it is renamed |
| a peer's kinds of item | The three hidden ones, and then its tables as they were added |
| columns | By position. None can be removed yet |
| indexes | By each disk for itself, which stores what each number is by. One that goes out of use is never used again, since it is no longer kept up |

## A wrong guess

A folder in which no peer has run begins afresh at each start, and drops its past. A bundle whose laptop had not run yet looked like one, and so lost its editions at its first change.
