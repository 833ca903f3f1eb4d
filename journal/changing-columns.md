# Changing columns in place

## The problem

Logs, routes and frames name a column by its position, and numbers, requests and placeholders go back to a table's name. A rename or a drop must shift none of that,
also for a laptop that has edits under the old schema, and for a log that comes back after a lost disk.

## Options

None but the last was built, and none was measured.

| option | |
|---|---|
| Rewrite the log at the edition | Its deposits at other peers would still have the old form, and routes everywhere name the old positions |
| Keep a dropped column in the table, with a flag | SQL, JSON, exports, imports, the console and the laptop's mappings would each have to skip it |
| Restate earlier editions under the latest names | It changes their fingerprints, and the names of placeholders |
| **Each table has a stored form, and the core sees only that** | Chosen |

The stored form has the name of the `CREATE TABLE`, and dropped columns in their places. `Network.stored` restates mappings and trust for it, so a mapping in which only names have changed is the same text.
`AlteredEngine` translates edits and rows at the engine's edge, and is left out in a network without such tables. No format changed.

The core needed two things. Placeholders are named after each column as it came. And `Merge` refits old values where a type now stores them otherwise.
Rows are stored under their keys, so a key's type may not change in that way.

The price is that the statements must stay in `schema.sql`, and that a dropped column's values are not erased.

## Data of an earlier release that comes after the change

A late laptop or an old backup was stranded. The upgrade and `ALTER TABLE` had only been tested apart.

| wrong | cause | rule |
|---|---|---|
| It was refused | The old columns were held against the latest edition alone | They may fit any edition, since each keeps the logs of those before it readable |
| The upgrade never ended | The host asked for the engine's class, which `AlteredEngine` hid | Any engine says whether it is to be reopened |

Reading the code showed two more. The list of changed rows looked up stored names among the new ones, and the picture kept values in the type from before a widening.
