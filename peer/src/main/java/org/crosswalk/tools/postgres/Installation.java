package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Peer;

/**
 * What {@code attach} keeps in a database: the schema {@code crosswalk}, a publication and a slot.
 *
 * @param ownMark tells the commits of {@code attach} in the log
 * @param shape changes with any statement that may change rows without writing them to the log, and with the peer's columns
 * @param tables by the peer's names, parents first
 * @param mostRows of a transaction that is sent or written in one piece
 */
record Installation(String slot, String ownMark, String shape, SequencedMap<String, SharedTable> tables, int mostRows) {
    private static final String SCHEMA = """
            CREATE SCHEMA IF NOT EXISTS crosswalk;
            CREATE TABLE IF NOT EXISTS crosswalk.state (peer text PRIMARY KEY,
              slot text DEFAULT 'crosswalk_' || md5(gen_random_uuid()::text), own_mark uuid DEFAULT gen_random_uuid(),
              shape text, lsn bigint, event text, round bigint DEFAULT 0, last_dropped text,
              sent_until timestamptz DEFAULT now(), arrived_until timestamptz DEFAULT now());
            ALTER TABLE crosswalk.state ADD IF NOT EXISTS in_parts boolean DEFAULT false;
            CREATE TABLE IF NOT EXISTS crosswalk.set_aside (relation regclass, key text, transaction text, cells jsonb);
            CREATE TABLE IF NOT EXISTS crosswalk.outbox (id uuid PRIMARY KEY, batch bigserial, place text DEFAULT '',
              row_count integer, commits text, transaction text, sent bigint, round bigint, since timestamptz);
            CREATE INDEX IF NOT EXISTS outbox_unsent ON crosswalk.outbox (batch) WHERE transaction IS NULL;
            CREATE INDEX IF NOT EXISTS outbox_round ON crosswalk.outbox (round);
            CREATE TABLE IF NOT EXISTS crosswalk.held (id uuid PRIMARY KEY, number bigserial, since timestamptz DEFAULT now(),
              refused_by text, reason text, changes text);
            CREATE TABLE IF NOT EXISTS crosswalk.orphaned (id uuid PRIMARY KEY, since timestamptz DEFAULT now(), changes text)""";

    private static final String LACKS = """
            SELECT CASE WHEN current_setting('server_version_num')::int < 140000 THEN 'attach needs PostgreSQL 14 or later'
              WHEN current_setting('wal_level') <> 'logical' THEN 'set wal_level = logical in postgresql.conf, and restart PostgreSQL' END""";

    /** The file is that of now, whatever the transaction's snapshot. */
    private static final String SHAPE = """
            SELECT md5(? || string_agg(concat_ws(' ', name, to_regclass(name)::oid, r, pg_relation_filenode(r),
                (SELECT array_agg((attname, attnum, atttypid, atttypmod,
                    (SELECT array_agg(enumlabel ORDER BY oid) FROM pg_enum WHERE enumtypid = atttypid)) ORDER BY attnum)
                 FROM pg_attribute WHERE attrelid = r AND attnum > 0),
                (SELECT array_agg(oid ORDER BY oid) FROM pg_publication_rel WHERE prrelid = r)), ',' ORDER BY r))
            FROM unnest(?::text[]) name LEFT JOIN pg_partition_tree(to_regclass(name)) p ON true,
              coalesce(p.relid::oid, to_regclass(name)::oid) r""";

    /** Makes what is missing, all or nothing, and keeps any other {@code attach} out while the session lasts. */
    static Installation open(Session session, Peer peer, String schemaText, int mostRows) throws SQLException {
        for (String lack : session.texts(LACKS)) {
            throw new IllegalArgumentException(lack);
        }
        List<String> state = claim(session, peer);
        session.run("SET session_replication_role = replica");
        SequencedMap<String, SharedTable> tables = new TableFinder(session, peer, schemaText).findAll();
        for (SharedTable shared : tables.values()) {
            makeBase(session, shared);
        }
        for (String unshared : session.texts(
                """
                SELECT oid::regclass FROM pg_class WHERE relnamespace = 'crosswalk'::regnamespace AND relkind = 'r'
                  AND relname ~ '^_' AND oid <> ALL (?::text[]::regclass[])""", (Object) tables.values().stream().map(SharedTable::base).toArray(String[]::new))) {
            session.run("DROP TABLE " + unshared);
        }
        if (session.texts("SELECT 1 FROM pg_publication WHERE pubname = 'crosswalk'")
                .isEmpty()) {
            session.run("CREATE PUBLICATION crosswalk WITH (publish_via_partition_root)");
        }
        session.run("ALTER PUBLICATION crosswalk SET TABLE "
                + tables.values().stream().map(SharedTable::name).collect(Collectors.joining(", ")));
        String shape = shape(session, tables.values());
        session.commit();
        return new Installation(state.get(0), state.get(1), shape, tables, mostRows);
    }

    static void remove(Session session, Peer peer) throws SQLException {
        String slot = claim(session, peer).getFirst();
        if (!session.texts("SELECT id FROM crosswalk.orphaned").isEmpty()) {
            throw new IllegalArgumentException(
                    "crosswalk.orphaned has edits that are nowhere else; save and delete them first");
        }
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
        session.run(SCHEMA);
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

    private static String shape(Session session, Collection<SharedTable> tables) throws SQLException {
        return session.texts(
                        SHAPE,
                        tables.stream()
                                .map(shared -> shared.base() + shared.names(shared.all()))
                                .collect(Collectors.joining()),
                        tables.stream().map(SharedTable::name).toArray(String[]::new))
                .getFirst();
    }

    void requireSameShape(Session session) throws SQLException {
        if (!shape.equals(shape(session, tables.values()))) {
            throw new Slot.GapException("a shared table was altered or rewritten");
        }
    }

    SharedTable table(String name) {
        return Objects.requireNonNull(tables.get(name));
    }

    /** Has every row of PostgreSQL sent as an insert, in the place of all that was to be sent. */
    void emptyBases(Session session) throws SQLException {
        session.run(
                "TRUNCATE " + tables.values().stream().map(SharedTable::base).collect(Collectors.joining(", ")));
        session.run(
                "UPDATE crosswalk.state SET shape = NULL, lsn = NULL, event = NULL, last_dropped = NULL; TRUNCATE crosswalk.held, crosswalk.outbox");
        session.commit();
    }

    /** A new table or column starts empty in the base, so that it gets a first copy both ways. */
    private static void makeBase(Session session, SharedTable shared) throws SQLException {
        Map<String, String> present = new HashMap<>();
        session.read("""
                SELECT quote_ident(attname), format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped""", row -> present.put(row.getString(1), row.getString(2)), shared.base());
        List<String> changes = new ArrayList<>();
        boolean isNew = present.isEmpty();
        for (SharedTable.Column column : shared.columns()) {
            String type = present.remove(column.name());
            if (!column.type().equals(type)) {
                changes.add((type == null ? "ADD %s %s" : "ALTER %1$s TYPE %2$s USING %1$s::text::%2$s")
                        .formatted(column.name(), column.type()));
            }
        }
        if (isNew) {
            changes.add("ADD PRIMARY KEY (" + shared.names(shared.key()) + ")");
        } else if (!present.isEmpty() && changes.stream().anyMatch(change -> change.startsWith("ADD"))) {
            throw new IllegalArgumentException(
                    "%s has lost %s and gained other columns; first rename or drop the same in %s"
                            .formatted(shared.name(), present.keySet(), shared.base()));
        }
        present.keySet().forEach(name -> changes.add("DROP " + name));
        if (!changes.isEmpty()) {
            session.run("CREATE TABLE IF NOT EXISTS %1$s (); ALTER TABLE %1$s %2$s"
                    .formatted(shared.base(), String.join(", ", changes)));
            session.run("UPDATE crosswalk.state SET lsn = NULL, event = NULL");
        }
    }
}
