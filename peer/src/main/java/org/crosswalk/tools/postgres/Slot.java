package org.crosswalk.tools.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Reads the applications' commits from PostgreSQL's log, in the format of pgoutput.
 *
 * <p>It never confirms a position in the stream. PostgreSQL may take any client that does for a synchronous standby, and then have all commits
 * wait for it. So the stream is closed now and then, and the slot is advanced by a statement.
 */
final class Slot implements AutoCloseable {
    /** A shutdown waits so long for a stream that nobody reads. */
    private static final Duration SENDER_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration LEAST_TIME_TO_FREEING = Duration.ofSeconds(10);

    /** Freeing reads the log again from the oldest open transaction on. */
    private static final int PAUSE_OVER_WORK = 20;

    /** @param id the same whenever it is read, also in a copy of the server's disk */
    record Commit(UUID id, List<Write> writes) {}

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
    private final Database database;
    private final Session marker;
    private final Map<Integer, Relation> relations = new HashMap<>();
    private final Stopwatch unread = Stopwatch.createStarted();
    private @Nullable Connection connection;
    private @Nullable PGReplicationStream stream;
    private long nextFreeingNs = System.nanoTime();
    private long readLsn;
    private double weight;

    /** @param marker a session that it may commit */
    Slot(Database database, Installation installation, Session marker) {
        this.database = database;
        this.installation = installation;
        this.marker = marker;
    }

    private Connection connect() throws SQLException {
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
        try (Statement statement = connection.createStatement()) {
            statement.execute(Session.SETTINGS + "SET wal_sender_timeout = " + SENDER_TIMEOUT.toMillis());
        }
        return connection;
    }

    /** Returns when the server has noticed, or has had the time to. */
    private void release() throws SQLException {
        close();
        Stopwatch waited = Stopwatch.createStarted();
        while (waited.elapsed().compareTo(SENDER_TIMEOUT) < 0
                && !marker.texts(
                                "SELECT 1, pg_sleep(0.005) FROM pg_replication_slots WHERE slot_name = ? AND active",
                                installation.slot())
                        .isEmpty()) {}
        marker.commit();
    }

    /** Makes the slot anew, and starts a transaction in the session that sees just the commits before it. */
    void create(Session session) throws SQLException {
        release();
        drop(session, installation.slot());
        session.commit();
        var made = connect()
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withSlotName(installation.slot())
                .withOutputPlugin("pgoutput")
                .make();
        session.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        session.run("SET TRANSACTION SNAPSHOT '" + made.getSnapshotName() + "'");
        readLsn = made.getConsistentPoint().asLong();
        close();
    }

    static void drop(Session session, String name) throws SQLException {
        session.run(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
                name);
    }

    /** Tells whether the slot has all commits after this place. One that was advanced or made anew would start later, and not say so. */
    boolean resume(long afterLsn) throws SQLException {
        readLsn = afterLsn;
        release();
        List<String> whole = marker.texts("""
                SELECT 1 FROM pg_replication_slots r WHERE slot_name = ? AND plugin = 'pgoutput' AND wal_status <> 'lost'
                  AND to_jsonb(r) ->> 'invalidation_reason' IS NULL AND confirmed_flush_lsn - '0/0' <= ?""", installation.slot(), afterLsn);
        marker.commit();
        return !whole.isEmpty();
    }

    private ByteBuffer read() throws SQLException {
        ByteBuffer message = Objects.requireNonNull(stream).read();
        if (message == null) {
            throw new SQLException("PostgreSQL has ended the stream of its log", "08006");
        }
        return message;
    }

    /** Unless it is open, and the server cannot have given up on it. */
    private void open() throws SQLException {
        if (stream != null && unread.elapsed().compareTo(SENDER_TIMEOUT.dividedBy(2)) < 0) {
            return;
        }
        if (!resume(readLsn)) {
            throw new GapException("the slot has lost some of the log");
        }
        stream = connect()
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(installation.slot())
                .withStartPosition(LogSequenceNumber.valueOf(readLsn))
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

    boolean isDueToBeFreed() {
        return System.nanoTime() - nextFreeingNs >= 0;
    }

    /** Frees the log of the commits that have been read. The caller has stored that place. */
    void free() throws SQLException {
        long startNs = System.nanoTime();
        release();
        marker.run("SELECT pg_replication_slot_advance(?, '0/0'::pg_lsn + ?::numeric)", installation.slot(), readLsn);
        marker.commit();
        nextFreeingNs = System.nanoTime()
                + Math.max(LEAST_TIME_TO_FREEING.toNanos(), PAUSE_OVER_WORK * (System.nanoTime() - startNs));
    }

    /** Passes over all up to a mark, and gives the tables that were truncated. */
    Set<Long> truncatedBefore(String mark) throws SQLException {
        open();
        Set<Long> tables = new HashSet<>();
        while (true) {
            ByteBuffer message = read();
            byte kind = message.get();
            if (kind == 'M' && string(skip(message, 1 + Long.BYTES)).equals(mark)) {
                return tables;
            }
            if (kind == 'T') {
                for (skip(message, Integer.BYTES + 1); message.hasRemaining(); ) {
                    tables.add(Integer.toUnsignedLong(message.getInt()));
                }
            }
        }
    }

    /** Waits for the next commit. It has no writes if {@code attach} made it, and is null if it carries this mark. */
    @Nullable
    Commit next(String mark) throws SQLException {
        open();
        List<Write> writes = new ArrayList<>();
        Set<String> marks = new HashSet<>();
        weight = 0;
        while (true) {
            ByteBuffer message = read();
            byte kind = message.get();
            switch (kind) {
                case 'C' -> {
                    readLsn = skip(message, 1 + Long.BYTES).getLong();
                    unread.reset().start();
                    String name = installation.ownMark() + " " + readLsn + " " + message.getLong();
                    return marks.contains(mark)
                            ? null
                            : new Commit(UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)), writes);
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
                    positions.add(Lists.transform(shared.columns(), SharedTable.Column::bareName)
                            .indexOf(string(skip(message, 1))));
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
        stream = null;
        if (connection != null) {
            connection.close();
        }
    }
}
