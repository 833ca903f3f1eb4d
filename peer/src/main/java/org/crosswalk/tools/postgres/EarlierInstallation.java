package org.crosswalk.tools.postgres;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Takes over what earlier releases have left in a database. */
final class EarlierInstallation {
    private static final String SHAPE = """
            SELECT md5(? || string_agg(concat_ws(' ', name, to_regclass(name)::oid, r, pg_relation_filenode(r),
                (SELECT array_agg((attname, attnum, atttypid, atttypmod,
                    (SELECT array_agg(enumlabel ORDER BY oid) FROM pg_enum WHERE enumtypid = atttypid)) ORDER BY attnum)
                 FROM pg_attribute WHERE attrelid = r AND attnum > 0),
                (SELECT array_agg(oid ORDER BY oid) FROM pg_publication_rel WHERE prrelid = r)), ',' ORDER BY r))
            FROM unnest(?::text[]) name LEFT JOIN pg_partition_tree(to_regclass(name)) p ON true,
              coalesce(p.relid::oid, to_regclass(name)::oid) r""";

    private EarlierInstallation() {}

    /** Goes on in the log if format 11 would have. That confirmed places beyond the one that it had stored. */
    static void takeOver(Session session, Collection<SharedTable> tables, Shape shape) throws SQLException {
        session.run(
                """
                UPDATE crosswalk.state SET shape = ?, lsn = greatest(lsn, confirmed_flush_lsn - '0/0') FROM pg_replication_slots
                WHERE slot_name = slot AND lsn IS NOT NULL AND shape = (%s)""".formatted(SHAPE),
                shape.rows(),
                tables.stream()
                        .map(shared -> shared.earlierBase() + shared.names(shared.all()))
                        .collect(Collectors.joining()),
                tables.stream().map(SharedTable::name).toArray(String[]::new));
    }

    /** Format 11 stored a change for each key, and noted where a row had come from another. */
    static Changes withMoves(Changes byKeys, Map<RowKey, RowKey> formerKeys) {
        if (formerKeys.isEmpty()) {
            return byKeys;
        }
        List<RowChange> changes = new ArrayList<>();
        BiMap<RowKey, RowKey> moves = HashBiMap.create();
        formerKeys.forEach((key, former) -> {
            if (byKeys.from(former) instanceof RowChange source && !moves.containsKey(former)) {
                moves.put(former, key);
                changes.add(source.with(
                        source.before(), Objects.requireNonNull(byKeys.to(key)).after()));
            }
        });
        for (RowChange change : byKeys.list()) {
            changes.add(change.with(
                    moves.containsKey(change.key()) ? null : change.before(),
                    moves.containsValue(change.key()) ? null : change.after()));
        }
        return Changes.of(changes);
    }

    /** Up to format 17, PostgreSQL cut the name of a long table's base. Of several tables that it would fit, it is that of the one that was shared. */
    static void renameLongBases(Session session, Collection<SharedTable> tables) throws SQLException {
        for (SharedTable shared : tables) {
            if (!shared.base().equals(shared.earlierBase())
                    && session.texts(
                                    """
           SELECT to_regclass(?) IS NULL AND cut IS NOT NULL AND (
             EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = 'crosswalk' AND prrelid = ?::oid)
             OR (SELECT count(*) FROM unnest(?::text[]) name WHERE to_regclass(name) = cut) = 1)
           FROM to_regclass(?) cut""",
                                    shared.base(),
                                    shared.oid(),
                                    tables.stream()
                                            .map(SharedTable::earlierBase)
                                            .toArray(String[]::new),
                                    shared.earlierBase())
                            .contains("t")) {
                session.run("ALTER TABLE " + shared.earlierBase() + " RENAME TO "
                        + shared.base().substring("crosswalk.".length()));
            }
        }
    }
}
