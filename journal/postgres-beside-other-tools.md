# Beside a campus's other tools

Testers retold public reports about other replication tools against `attach`, and 16 of 23 cases failed. Most had one cause: `attach` took the database for its own. Only the options in bold were built.

## A pool

Through PgBouncer in transaction mode, `SET session_replication_role = replica` stayed in a server process that the applications then got. They committed exams without a student.

| option | outcome |
|---|---|
| `SET LOCAL` in every transaction | The advisory lock, the temporary tables and the snapshot need one process too |
| Ask two connections for their process ids, in turn | Under load a pool can pass by chance |
| A setting in the sign-in message, which a pool refuses or drops | A pool that passes settings on would pass |
| **Compare the id in the greeting with `pg_backend_pid()`** | One query, before any setting. It also refuses a pool in session mode, and any proxy that makes up its own keys for cancelling. Only PgBouncer was tried |

## The server's time zone

The driver asks for the JVM's zone when it signs in. After that `pg_settings` has the client's zone even as `reset_val`, and `pg_file_settings` is for superusers. The log's zone stood in, so `localtimestamp` was nine hours off where the two differ.

| option | outcome |
|---|---|
| Refuse unless the role or the database has a zone of its own | It would stop every campus with a `timestamp DEFAULT now()` at its upgrade |
| An option of the driver | Version 42.7.15 has none, and always sends the zone |
| Speak TLS below the driver | It would see no TLS, and the server's SCRAM offers channel binding |
| **One connection whose sockets rename the request** | Exact, with or without TLS. It costs a forwarding socket of 24 methods, which can go once the driver has an option |

## An update across partitions

The log has a delete and an insert, the same bytes as two statements leave. That was taken for a proof that nothing can be done, but it only shows that the log has to be told.

| option | outcome |
|---|---|
| Take each such pair for an update | A guess, which puts others' edits on another row |
| Hold it until it is repeated as two statements | A trigger that sets `updated_at` changes another column in every statement |
| The new row's `cmin` | It is gone with the row's next update |
| The flag in the delete's record, through `pg_walinspect` | An extension that a superuser must install |
| **A trigger whose condition writes a mark** | The first change to a campus's own table. It has no function of ours, so a dump of `public` alone restores. It names only the partition's columns, since a column in a trigger cannot get another type. What it costs an update was not measured |

The earlier rule stays for a log without marks.

## The rest

| case | what was done | what was not |
|---|---|---|
| A publication `FOR ALL TABLES` | The first start is refused | A later start is not, since that would stop a campus whose subscriber copes |
| A backup role | Roles that have been granted all tables are granted ours | A revocation is not followed |
| A stray byte in `SQL_ASCII` | The log is read as bytes, and only shared columns are checked | One in a shared column stops both directions until it is corrected |
| `max(id) + 1` | Equal draws count on, past the ids that the peer has | |
| A new, empty partition | The log goes on if the shape without it is the stored one | One that has rows when `attach` first sees it is still compared |
| Writes while idle | No mark is written unless the log has grown | Freeing the slot still writes every ten seconds, and the catalogue is read every two |
| 900 columns | Refused at the start | A comparison has each value twice in a relation, and those have 1,600 columns at most. It would have to keep whole rows as values |
| A `citext` reference in another case | It stays held | Sending the parent's spelling would make the next arrival respell the campus's row |
