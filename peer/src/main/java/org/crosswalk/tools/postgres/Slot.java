package org.crosswalk.tools.postgres;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Reads the applications' commits from PostgreSQL's log, in the format of pgoutput. */
final class Slot implements AutoCloseable {
    /**
     * @param oldKey null for an insert
     * @param row null for a delete. It has nulls for the long values that an update has left as they were
     */
    record Write(
            SharedTable shared,
            @Nullable RowKey oldKey,
            @Nullable List<@Nullable Value> row) {}

    /** The log does not tell what has become of the rows, so they have to be compared. */
    static final class GapException extends SQLException {
        private static final long serialVersionUID = 1;

        GapException(String cause) {
            super(cause);
        }
    }

    /** @param positions for each column in the log, the peer's, or -1 */
    private record Relation(SharedTable shared, List<Integer> positions) {}

    private final Installation installation;
    private final Connection connection;
    private final Map<Integer, Relation> relations = new HashMap<>();
    private @Nullable PGReplicationStream stream;
    private long readLsn;
    private double weight;

    Slot(Database database, Installation installation) throws SQLException {
        this.installation = installation;
        connection = database.connect(Map.of(
                "replication",
                "database",
                "assumeMinServerVersion",
                "14",
                "preferQueryMode",
                "simple",
                "socketTimeout",
                "0",
                "tcpKeepAlive",
                "true"));
    }

    /** Makes the slot anew, and starts a transaction in the session that sees just the commits before it. */
    void create(Session session) throws SQLException {
        drop(session, installation.slot());
        session.commit();
        var made = connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withSlotName(installation.slot())
                .withOutputPlugin("pgoutput")
                .make();
        session.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        session.run("SET TRANSACTION SNAPSHOT '" + made.getSnapshotName() + "'");
        start(made.getConsistentPoint().asLong());
    }

    static void drop(Session session, String name) throws SQLException {
        session.run(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
                name);
    }

    void start(long afterLsn) throws SQLException {
        readLsn = afterLsn;
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = 'UTC'");
            // Nothing reads the stream during a first copy.
            statement.execute("SET wal_sender_timeout = 0");
        }
        stream = connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(installation.slot())
                .withStartPosition(LogSequenceNumber.valueOf(afterLsn))
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", "crosswalk")
                .withSlotOption("messages", true)
                .withStatusInterval(1, TimeUnit.SECONDS)
                .withAutomaticFlush(false)
                .start();
    }

    /** The end of the last commit that has been read. */
    long readLsn() {
        return readLsn;
    }

    /** Of the last commit that has been read; see {@link RowChange#weight}. */
    double weight() {
        return weight;
    }

    /** Frees the log of the commits that have been read. */
    void confirm() {
        Objects.requireNonNull(stream).setFlushedLSN(LogSequenceNumber.valueOf(readLsn));
    }

    /** Waits for the next commit. It has no writes if {@code attach} made it, and is null if it carries this mark. */
    @Nullable
    List<Write> next(String mark) throws SQLException {
        List<Write> writes = new ArrayList<>();
        Set<String> marks = new HashSet<>();
        weight = 0;
        while (true) {
            ByteBuffer message = Objects.requireNonNull(stream).read();
            if (message == null) {
                throw new SQLException("PostgreSQL has ended the stream of its log", "08006");
            }
            byte kind = message.get();
            switch (kind) {
                case 'C' -> {
                    readLsn = skip(message, 1 + Long.BYTES).getLong();
                    return marks.contains(mark) ? null : writes;
                }
                case 'M' -> marks.add(string(skip(message, 1 + Long.BYTES)));
                case 'R' -> readRelation(message);
                case 'I', 'U', 'D' -> {
                    if (!marks.contains(installation.ownMark())
                            && relations.get(message.getInt()) instanceof Relation relation) {
                        weight += Math.max(1, message.remaining() / RowChange.CHARS_OF_A_ROW);
                        writes.add(readWrite(kind, message, relation));
                    }
                }
                case 'T' -> throw new GapException("a table was truncated");
                default -> {}
            }
            if (weight > installation.mostRows()) {
                throw new GapException("a commit is too large for one transaction of the peer's");
            }
        }
    }

    private void readRelation(ByteBuffer message) throws GapException {
        int oid = message.getInt();
        for (SharedTable shared : installation.tables().values()) {
            if ((int) shared.oid() == oid) {
                var _ = string(message);
                var _ = string(message);
                List<Integer> positions = new ArrayList<>();
                for (int left = skip(message, 1).getShort(); left > 0; left--) {
                    positions.add(shared.table().position(string(skip(message, 1))));
                    skip(message, 2 * Integer.BYTES);
                }
                if (!positions.containsAll(shared.all())) {
                    throw new GapException(shared.name() + " has other columns");
                }
                relations.put(oid, new Relation(shared, positions));
            }
        }
    }

    /** An update has an old row only if its key has changed or is long, or under REPLICA IDENTITY FULL. */
    private static Write readWrite(byte kind, ByteBuffer message, Relation relation) {
        SharedTable shared = relation.shared();
        List<@Nullable Value> first = readRow(message, relation);
        List<@Nullable Value> last = message.hasRemaining() ? readRow(message, relation) : first;
        RowKey key = new RowKey(
                shared.table().name(),
                shared.key().stream()
                        .map(i -> Objects.requireNonNull(first.get(i)))
                        .toList());
        return new Write(shared, kind == 'I' ? null : key, kind == 'D' ? null : last);
    }

    private static List<@Nullable Value> readRow(ByteBuffer message, Relation relation) {
        List<@Nullable Value> row =
                new ArrayList<>(Collections.nCopies(relation.shared().columns().size(), Value.NULL));
        skip(message, 1 + Short.BYTES);
        for (int position : relation.positions()) {
            byte kind = message.get();
            byte[] text = new byte[kind == 't' ? message.getInt() : 0];
            message.get(text);
            if (position >= 0 && kind != 'n') {
                row.set(
                        position,
                        kind == 'u'
                                ? null
                                : relation.shared().value(position, new String(text, StandardCharsets.UTF_8)));
            }
        }
        return row;
    }

    private static ByteBuffer skip(ByteBuffer message, int bytes) {
        return message.position(message.position() + bytes);
    }

    private static String string(ByteBuffer message) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (byte next = message.get(); next != 0; next = message.get()) {
            text.write(next);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
