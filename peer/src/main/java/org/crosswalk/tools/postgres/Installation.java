package org.crosswalk.tools.postgres;

import com.google.common.collect.Ordering;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.tools.sheet.Progress;

/**
 * What {@code attach} keeps in a database: the schema {@code crosswalk}, a publication and a slot.
 *
 * @param ownMark tells the commits of {@code attach} in the log
 * @param tables by the peer's names, parents first
 * @param mostRows of a transaction that is sent or written in one piece
 */
record Installation(String slot, String ownMark, Shape shape, SequencedMap<String, SharedTable> tables, int mostRows) {
    private static final String SCHEMA = """
            CREATE SCHEMA IF NOT EXISTS crosswalk;
            CREATE TABLE IF NOT EXISTS crosswalk.state (peer text PRIMARY KEY,
              slot text DEFAULT 'crosswalk_' || md5(gen_random_uuid()::text), own_mark uuid DEFAULT gen_random_uuid(),
              shape text, lsn bigint, event text, round bigint DEFAULT 0, last_dropped text,
              sent_until timestamptz DEFAULT now(), arrived_until timestamptz DEFAULT now());
            ALTER TABLE crosswalk.state ADD IF NOT EXISTS in_parts boolean DEFAULT false, ADD IF NOT EXISTS truncated bigint[] DEFAULT '{}',
              ADD IF NOT EXISTS key_versions text[], ADD IF NOT EXISTS heard bigint, ADD IF NOT EXISTS seen bigint;
            CREATE TABLE IF NOT EXISTS crosswalk.set_aside (relation regclass, key text, transaction text, cells jsonb);
            ALTER TABLE crosswalk.set_aside ADD IF NOT EXISTS names jsonb;
            CREATE TABLE IF NOT EXISTS crosswalk.deleted (relation regclass, key text, birth text, cells jsonb, names jsonb, since timestamptz DEFAULT now());
            CREATE INDEX IF NOT EXISTS deleted_key ON crosswalk.deleted USING hash (key);
            CREATE TABLE IF NOT EXISTS crosswalk.outbox (id uuid PRIMARY KEY, batch bigserial, place text DEFAULT '',
              row_count integer, commits text, transaction text, sent bigint, round bigint, since timestamptz);
            CREATE INDEX IF NOT EXISTS outbox_unsent ON crosswalk.outbox (batch) WHERE transaction IS NULL;
            CREATE INDEX IF NOT EXISTS outbox_round ON crosswalk.outbox (round);
            ALTER TABLE crosswalk.outbox ADD IF NOT EXISTS source text DEFAULT 'APPLICATIONS';
            CREATE TABLE IF NOT EXISTS crosswalk.inbox (id uuid PRIMARY KEY, number bigserial, changes text);
            CREATE TABLE IF NOT EXISTS crosswalk.held (id uuid PRIMARY KEY, number bigserial, since timestamptz DEFAULT now(),
              refused_by text, reason text, changes text);
            CREATE TABLE IF NOT EXISTS crosswalk.orphaned (id uuid PRIMARY KEY, since timestamptz DEFAULT now(), changes text);
            ALTER TABLE crosswalk.orphaned ADD IF NOT EXISTS reason text;
            CREATE TABLE IF NOT EXISTS crosswalk.late (number bigserial PRIMARY KEY, since timestamptz DEFAULT now(), due timestamptz DEFAULT now(),
              transaction text, made_ms bigint, change text);
            CREATE INDEX IF NOT EXISTS late_due ON crosswalk.late (due)""";

    private static final String LACKS = """
            SELECT CASE WHEN current_setting('server_version_num')::int < 140000 THEN 'attach needs PostgreSQL 14 or later'
              WHEN current_setting('wal_level') <> 'logical' THEN 'set wal_level = logical in postgresql.conf, and restart PostgreSQL' END""";

    /** None if any has a row filter or a list of columns. Those are read through JSON, since PostgreSQL 14 has no columns for them. */
    private static final String PUBLISHED = """
            SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables JOIN pg_publication p USING (pubname)
            WHERE pubname = 'crosswalk' AND NOT EXISTS (SELECT FROM pg_publication_rel r
              WHERE prpubid = p.oid AND coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL)""";

    /** Makes what is missing, all or nothing, and keeps any other {@code attach} out while the session lasts. */
    static Installation open(
            Session session, Peer peer, List<Mapping> mappings, String schemaText, int mostRows, Progress progress)
            throws SQLException {
        for (String lack : session.texts(LACKS)) {
            throw new IllegalArgumentException(lack);
        }
        OtherTools others = new OtherTools(session);
        if (session.texts("SELECT to_regclass('crosswalk.state')").isEmpty()) {
            others.requireNoPublicationOfAllTables();
        }
        List<String> state = claim(session, peer);
        Alterations.takeOver(session);
        session.run("SET session_replication_role = replica");
        SequencedMap<String, SharedTable> tables = new TableFinder(session, peer, mappings, schemaText).findAll();
        EarlierInstallation.renameLongBases(session, tables.values());
        Bases bases = new Bases(session);
        for (var table : tables.entrySet()) {
            table.setValue(bases.fit(table.getValue()));
        }
        bases.dropAllBut(tables.values());
        bases.hideIfSecured(tables.values());
        if (session.texts("SELECT 1 FROM pg_publication WHERE pubname = 'crosswalk'")
                .isEmpty()) {
            session.run("CREATE PUBLICATION crosswalk WITH (publish_via_partition_root)");
        }
        Set<String> names = tables.values().stream().map(SharedTable::name).collect(Collectors.toSet());
        // It would wait for any VACUUM or CREATE INDEX.
        if (!names.equals(Set.copyOf(session.texts(PUBLISHED)))) {
            session.run("ALTER PUBLICATION crosswalk SET TABLE " + String.join(", ", names));
        }
        if (session.texts(
                        "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot FROM pg_publication WHERE pubname = 'crosswalk'")
                .contains("f")) {
            session.run(
                    "ALTER PUBLICATION crosswalk SET (publish = 'insert, update, delete, truncate', publish_via_partition_root)");
            haveCompared(session);
        }
        Shape shape = Shape.of(session, tables.values());
        EarlierInstallation.takeOver(session, tables.values(), shape);
        shape.storeIfOnlyEmptyPartitionsAreNew(session, tables.values());
        for (String role : others.letReadersOfAllTablesIn()) {
            progress.note("The role " + role
                    + " may read all tables, as pg_dump does, and now those in the schema crosswalk too.");
        }
        PartitionMoves.haveMarkedOnlyIn(session, tables.values());
        session.commit();
        return new Installation(state.get(0), state.get(1), shape, tables, mostRows);
    }

    static void remove(Session session, Peer peer) throws SQLException {
        String slot = claim(session, peer).getFirst();
        for (String list : List.of("crosswalk.orphaned", "crosswalk.set_aside")) {
            if (!session.texts("SELECT 1 FROM " + list + " LIMIT 1").isEmpty()) {
                throw new IllegalArgumentException(
                        list + " has edits that are nowhere else; save and delete them first");
            }
        }
        PartitionMoves.haveMarkedOnlyIn(session, List.of());
        Slot.drop(session, slot);
        session.run("DROP PUBLICATION IF EXISTS crosswalk; DROP SCHEMA crosswalk CASCADE");
        session.commit();
    }

    /** Gives the slot's name and the own mark. */
    private static List<String> claim(Session session, Peer peer) throws SQLException {
        session.run("SET LOCAL lock_timeout = '10s'");
        try {
            session.run("SELECT pg_advisory_lock(hashtext('crosswalk attach'))");
        } catch (SQLException e) {
            throw new SQLException("another attach is running on this database", e.getSQLState(), e);
        }
        // Its ALTER TABLE would wait for a running pg_dump.
        if (session.texts("SELECT to_regclass('crosswalk.late')").isEmpty()) {
            session.run(SCHEMA);
        }
        // A dump that is restored beside its original has that one's slot.
        session.run(
                "UPDATE crosswalk.state SET slot = DEFAULT FROM pg_replication_slots WHERE slot_name = slot AND database <> current_database()");
        session.run(
                "INSERT INTO crosswalk.state (peer) SELECT ? WHERE NOT EXISTS (SELECT FROM crosswalk.state)",
                peer.name());
        List<List<String>> state =
                session.rows("SELECT slot, own_mark FROM crosswalk.state WHERE peer = ?", peer.name());
        if (state.isEmpty()) {
            throw new IllegalArgumentException("this database is attached to another peer");
        }
        return state.getFirst();
    }

    void requireSameShape(Session session) throws SQLException {
        if (!shape.equals(Shape.of(session, tables.values()))) {
            throw new Shape.ChangedException();
        }
    }

    /** Has the next start compare the tables with their bases. With no shape at all, that is a first copy. */
    static void haveCompared(Session session) throws SQLException {
        session.run("UPDATE crosswalk.state SET shape = '' WHERE shape IS NOT NULL");
    }

    Comparator<RowChange> parentsFirst() {
        return Comparator.comparing(change -> change.key().table(), Ordering.explicit(List.copyOf(tables.keySet())));
    }

    SharedTable table(String name) {
        return Objects.requireNonNull(tables.get(name));
    }

    /** Has every row of PostgreSQL sent as an insert, in the place of all that was to be sent. */
    void emptyBases(Session session) throws SQLException {
        session.run(
                "TRUNCATE " + tables.values().stream().map(SharedTable::base).collect(Collectors.joining(", ")));
        session.run(
                "UPDATE crosswalk.state SET shape = NULL, lsn = NULL, event = NULL, last_dropped = NULL; TRUNCATE crosswalk.held, crosswalk.inbox, crosswalk.outbox");
        session.commit();
    }
}
