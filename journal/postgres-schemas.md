# Reading what pg_dump writes

## The problem

A trial with RosarioSIS's schema ended at `check`: its `pg_dump -s` gave 920 errors. A campus will not retype 95 tables, and one that does will lose a rule on the way.

## When may something be left out?

| option | why not |
|---|---|
| Always, with a warning | A slip in a schema that was written by hand (`CHECK (grde > 0)`) would cost a rule, where it is an error today. |
| Never: each is an error, and the campus deletes the line | Safe, but every new dump needs the same surgery. RosarioSIS has 7 tables without a key, and Ed-Fi 122 names that two schemas share. |
| In a file that has pg_dump's heading | People strip the comments, and append tables of their own. |
| **In a table whose name has a schema** | Chosen. pg_dump always writes the schema, and no earlier release took one, so no schema in use changes its meaning. |

## How it is read

The grammar was not extended. Its errors name the words that it expected, and some twenty more keywords and catch-all rules would spoil those. Instead `Dump` walks
the tokens, and `DumpTranslator` spells each column and rule as a schema would, and has the usual reader read that. A mistake that the reader finds becomes the reason in the list of omissions. So there is one
authority on what a peer can keep. `init` prints the catalogue in pg_dump's words and goes the same way, and a test holds the two against each other.

The danger is a rule that can be read but means something else. Those are refused by name: the order of texts and enums, a backslash in `LIKE`, any comparison of a type that is only text
here, and a constant such as `'infinity'::date`, which would have failed every row. The first version lost two kinds in silence, found by reading it again: a `NOT VALID` check of a domain or of an inherited table, which
pg_dump writes after the tables that it applies to. It also took `RENAME COLUMN owner TO x` for a change of owner.

Range checks for `integer` were considered and not added. A peer's ids have 15 digits, so the check would refuse every new row of a `serial` table, and every child of one. The range is named as left out.

A later release that learns to keep more, such as patterns, would tighten a schema that is in force. It must treat that as a change of the definition.

## now()

The core has no clock, and a repeated request must get its first answer.

| option | why not |
|---|---|
| Fill the cells in the HTTP layer | The time would be part of the request's fingerprint, so a repeat would be `id_reused`. And only the core knows whether an upsert inserts. |
| Take the transaction's stamp | It runs ahead of the day if any clock that the peer has heard from does. |
| **Send the time along as the request's last element** | Chosen. It is left out of the fingerprint, is filled in where ids are, and is stored with them for a repeat. No core knows of it. |

## Results

Each schema was loaded into PostgreSQL 15, and then read from `pg_dump -s` and by `init`. The time is that of one `crosswalk check`, with the JVM's start, on three cores of a busy machine.

| schema | dump | tables kept | errors | keys and constraints left out | time |
|---|---|---|---|---|---|
| RosarioSIS | 7,134 lines | 88 of 95; the others have no key | 0 | none of those 88 tables' | 0.9 s |
| Ed-Fi ODS, data standard 5.2 | 76,145 lines | 741 of 741 | 0 | one unique index, on a computed column | 1.6 s |
