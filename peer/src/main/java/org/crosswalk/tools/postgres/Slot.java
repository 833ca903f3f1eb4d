package org.crosswalk.tools.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
import org.postgresql.replication.fluent.logical.ChainedLogicalCreateSlotBuilder;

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

    private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

    /** Freeing reads the log again from the oldest open transaction on. */
    private static final int PAUSE_OVER_WORK = 20;

    /** @param id the same whenever it is read, also in a copy of the server's disk */
    record Commit(UUID id, Instant time, List<Write> writes) {}

    /**
     * @param oldKey null for an insert
     * @param row null for a delete. It has nulls for the long values that an update has left as they were
     */
    record Write(
            SharedTable shared,
            @Nullable RowKey oldKey,
            @Nullable List<@Nullable Value> row) {
        private @Nullable RowKey newKey() {
            if (row == null) {
                return null;
            }
            List<Value> key = new ArrayList<>();
            for (int column : shared.key()) {
                key.add(
                        row.get(column) instanceof Value value
                                ? value
                                : Objects.requireNonNull(oldKey).values().get(key.size()));
            }
            return new RowKey(shared.table().name(), key);
        }
    }

    /** The log does not tell what has become of the rows, so they have to be compared. */
    static final class GapException extends SQLException {
        private static final long serialVersionUID = 1;

        GapException(String cause) {
            super(cause);
        }
    }

    /** @param positions for each column in the log, the peer's, or -1 */
    private record Relation(SharedTable shared, List<Integer> positions, boolean tellsKeys) {}

    private final Installation installation;
    private final WatchedConnections connections;
    private final Session marker;
    private final Map<Integer, Relation> relations = new HashMap<>();
    private final Stopwatch reading = Stopwatch.createUnstarted();
    private final Stopwatch unread = Stopwatch.createStarted();
    private @Nullable Connection connection;
    private @Nullable PGReplicationStream stream;
    private long nextFreeingNs = System.nanoTime();
    private long readLsn;
    private double weight;

    /** @param marker a session that it may commit */
    Slot(WatchedConnections connections, Installation installation, Session marker) {
        this.connections = connections;
        this.installation = installation;
        this.marker = marker;
    }

    private Connection connect() throws SQLException {
        connection = connections.connect(Map.of(
                "replication",
                "database",
                "assumeMinServerVersion",
                "14",
                "preferQueryMode",
                "simple",
                "allowEncodingChanges",
                "true"));
        try (Statement statement = connection.createStatement()) {
            statement.execute(Session.SETTINGS + "SET wal_sender_timeout = " + SENDER_TIMEOUT.toMillis());
            // Such a database stores any bytes. PostgreSQL would end the stream at one that is no UTF-8, also in an
            // unshared column.
            if ("SQL_ASCII".equals(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"))) {
                statement.execute("SET client_encoding = SQL_ASCII");
            }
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
        readLsn = startSnapshot(session, newSlot().withSlotName(installation.slot()));
    }

    private ChainedLogicalCreateSlotBuilder newSlot() throws SQLException {
        return connect()
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withOutputPlugin("pgoutput");
    }

    /** Gives the place in the log before which the session's new transaction sees all commits. */
    private long startSnapshot(Session session, ChainedLogicalCreateSlotBuilder slot) throws SQLException {
        var made = slot.make();
        session.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        session.run("SET TRANSACTION SNAPSHOT '" + made.getSnapshotName() + "'");
        close();
        return made.getConsistentPoint().asLong();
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
        ByteBuffer message;
        reading.reset().start();
        try {
            message = Objects.requireNonNull(stream).read();
        } finally {
            reading.reset();
        }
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
        Connection opened = connect();
        stream = opened.unwrap(PGConnection.class)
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
        RateLimiter answers = RateLimiter.create(1);
        connections.lineOf(opened).afterEachRead(() -> {
            if (reading.elapsed().toSeconds() > 0 && answers.tryAcquire()) {
                answer();
            }
        });
    }

    /** The driver answers only between two messages. PostgreSQL would end the stream at each row that takes longer than its time-out. */
    private void answer() {
        try {
            Objects.requireNonNull(stream).forceUpdateStatus();
        } catch (SQLException _) { // The read meets the same failure.
        }
    }

    /** The end of the last commit that has been read. */
    long readLsn() {
        return readLsn;
    }

    /** Of the last commit that has been read; see {@link RowChange#weight}. */
    double weight() {
        return weight;
    }

    /** Whether the server has logged anything since. If not, no mark has to be written in order to find the end. */
    boolean mayHaveMore() throws SQLException {
        boolean hasMore = marker.texts("SELECT pg_current_wal_insert_lsn() - '0/0' > ?", readLsn)
                .contains("t");
        marker.commit();
        return hasMore;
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

    /** Starts a transaction in the session, and passes over the commits that it sees. The trail gets what they have done to keys. */
    void skipToNow(Session session, KeyTrail trail) throws SQLException {
        release();
        // Only a new slot gives a snapshot together with its place in the log.
        String name = "crosswalk_" + UUID.randomUUID().toString().replace('-', '_');
        long nowLsn = startSnapshot(session, newSlot().withSlotName(name).withTemporaryOption());
        marker.mark(name);
        marker.commit();
        open();
        PartitionMoves moves = new PartitionMoves(write -> {
            if (write.oldKey() instanceof RowKey key && !key.equals(write.newKey())) {
                trail.noteLeft(key, write.newKey());
            } else if (write.oldKey() == null) {
                trail.noteInserted(Objects.requireNonNull(write.newKey()));
            }
        });
        for (boolean isOwn = false; stream != null; ) {
            ByteBuffer message = read();
            byte kind = message.get();
            switch (kind) {
                case 'B' -> {
                    isOwn = false;
                    if (message.getLong() >= nowLsn) {
                        close();
                    }
                }
                case 'C' -> moves.flush();
                case 'M' -> {
                    String prefix = string(skip(message, 1 + Long.BYTES));
                    isOwn |= prefix.equals(installation.ownMark());
                    moves.noteMessage(prefix);
                }
                case 'R' -> {
                    if (readRelation(message) instanceof Relation relation && !relation.tellsKeys()) {
                        trail.noteUnknown(relation.shared().table().name());
                    }
                }
                case 'I', 'U', 'D' -> {
                    if (!isOwn
                            && relations.get(message.getInt()) instanceof Relation relation
                            && relation.tellsKeys()) {
                        moves.add(readWrite(kind, message, relation));
                    }
                }
                case 'T' -> {
                    for (skip(message, Integer.BYTES + 1); message.hasRemaining(); ) {
                        if (relations.get(message.getInt()) instanceof Relation relation) {
                            trail.noteTruncated(relation.shared().table().name());
                        }
                    }
                }
                default -> {}
            }
        }
        readLsn = nowLsn;
    }

    /** Waits for the next commit. It has no writes if {@code attach} made it, and is null if it carries this mark. */
    @Nullable
    Commit next(String mark) throws SQLException {
        open();
        List<Write> writes = new ArrayList<>();
        PartitionMoves moves = new PartitionMoves(writes::add);
        Set<String> marks = new HashSet<>();
        weight = 0;
        while (true) {
            ByteBuffer message = read();
            byte kind = message.get();
            switch (kind) {
                case 'C' -> {
                    moves.flush();
                    readLsn = skip(message, 1 + Long.BYTES).getLong();
                    unread.reset().start();
                    long micros = message.getLong();
                    String name = installation.ownMark() + " " + readLsn + " " + micros;
                    return marks.contains(mark)
                            ? null
                            : new Commit(
                                    UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)),
                                    EPOCH.plus(micros, ChronoUnit.MICROS),
                                    writes);
                }
                case 'M' -> {
                    String prefix = string(skip(message, 1 + Long.BYTES));
                    marks.add(prefix);
                    moves.noteMessage(prefix);
                }
                case 'R' -> {
                    if (readRelation(message) instanceof Relation relation
                            && !(relation.tellsKeys()
                                    && relation.positions()
                                            .containsAll(relation.shared().all()))) {
                        throw new GapException(
                                relation.shared().name() + " has had other columns, or another REPLICA IDENTITY");
                    }
                }
                case 'I', 'U', 'D' -> {
                    if (!marks.contains(installation.ownMark())
                            && relations.get(message.getInt()) instanceof Relation relation) {
                        weight += Math.max(1, message.remaining() / RowChange.CHARS_OF_A_ROW);
                        moves.add(readWrite(kind, message, relation));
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

    /** Null unless it is shared. */
    private @Nullable Relation readRelation(ByteBuffer message) {
        int oid = message.getInt();
        for (SharedTable shared : installation.tables().values()) {
            if ((int) shared.oid() == oid) {
                var _ = string(message);
                var _ = string(message);
                List<Integer> positions = new ArrayList<>();
                List<Integer> identity = new ArrayList<>();
                for (int left = skip(message, 1).getShort(); left > 0; left--) {
                    boolean isOfIdentity = (message.get() & 1) != 0;
                    positions.add(Lists.transform(shared.columns(), SharedTable.Column::bareName)
                            .indexOf(string(message)));
                    if (isOfIdentity) {
                        identity.add(positions.getLast());
                    }
                    skip(message, 2 * Integer.BYTES);
                }
                relations.put(oid, new Relation(shared, positions, identity.containsAll(shared.key())));
            }
        }
        return relations.get(oid);
    }

    /** An update has an old row only if its key has changed or is long, or under REPLICA IDENTITY FULL. */
    private static Write readWrite(byte kind, ByteBuffer message, Relation relation) throws GapException {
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

    private static List<@Nullable Value> readRow(ByteBuffer message, Relation relation) throws GapException {
        List<@Nullable Value> row =
                new ArrayList<>(Collections.nCopies(relation.shared().columns().size(), Value.NULL));
        skip(message, 1 + Short.BYTES);
        for (int position : relation.positions()) {
            byte kind = message.get();
            byte[] text = new byte[kind == 't' ? message.getInt() : 0];
            message.get(text);
            if (position >= 0 && !Utf8.isWellFormed(text)) {
                throw new GapException(relation.shared().name() + "."
                        + relation.shared().columns().get(position).name() + " has had a text that is no UTF-8");
            }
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
