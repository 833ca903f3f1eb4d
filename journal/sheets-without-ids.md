# Sheets without ids

**Problem.** Staff know student numbers and course codes. `import --upsert` needed the table's own id, and each parent's.

| option | |
|---|---|
| An edit of the API that names its row by a `UNIQUE` value | It has no race, but needs a new kind of edit in fingerprints, rights and the upgrade. Not built |
| Look up each batch's parents as it goes | A missing parent would stop a large sheet halfway. Not built |
| **Check the sheet against a table of its own shape** (`Layout`), and look all parents up before the first batch | Types, spellings, repeated keys and spoilt digits are judged by the code that already did so |

A changed row is sent with an expectation of its number, so a row that was renumbered meanwhile is looked for again. A parent that is renumbered during an import keeps the children that named it at the start.
A parent whose name has several columns cannot be found yet.

## A comma at the end of every line

`1,Oak,Ula,` and `1,Ula,Law,` under three headings have the same shape. We had told them apart by whether a space follows some comma in the file, and so lost half of each name where none did.
No rule can be right for both, so the guess is gone: such a file is refused, and the message says to end the header with a comma too. A file in which one line can be read in only one way is still taken.
