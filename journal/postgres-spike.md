# How to follow a campus's PostgreSQL

A spike with two real peers, on PostgreSQL 15 and 18, settled the outline. [Attaching](postgres-attach.md) says what the product then did otherwise.

## Reading the log

| option | |
|---|---|
| Embedded Debezium | It repeats events after a crash, keeps offsets of its own, and writes nothing back. It would have replaced some forty lines |
| **pgjdbc and `pgoutput`** | The position is stored in the same PostgreSQL transaction as the arriving rows, and the slot is confirmed only afterwards. The driver's automatic flush must be off |

## Writing beside the applications

An arriving row must not overwrite a write that the peer has not seen yet.

| option | result |
|---|---|
| Just write it | 300 racing increments ended as 89 |
| Wait until all uploads are done | A busy registry's never are |
| **Lock the rows, commit a marker on another connection, and read the log up to it** | They ended as 300. No lock waits for the peer |

## What PostgreSQL does

- An unchanged value that is stored out of line is missing from the new row.
- Replica mode, which silences triggers and cascades, also accepts orphans, and duplicates under a `DEFERRABLE` key. So the connector checks foreign keys itself.
- Swapping unique values fails even within one statement.
- Publishing a table without a key, or a list of columns together with `REPLICA IDENTITY FULL`, **breaks the application's own updates**. On 18 a stored generated column does too, until it is published.
- `TRUNCATE` carries no rows. On 15, `ALTER TYPE ... USING` changed values and published nothing.
- Any role can emit a logical message, so markers are random.
- A slot that is not read keeps its log without limit by default, and past a limit becomes unreadable.

The spike sent about 200 commits a second on a busy machine. `init` converted 88 of RosarioSIS's 95 tables. The other seven have no key.
