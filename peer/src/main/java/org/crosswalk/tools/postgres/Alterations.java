package org.crosswalk.tools.postgres;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.sql.SQLException;
import java.util.List;

/** Which tables and columns may have been changed, since the last start, in ways of which the log says nothing. */
final class Alterations {
    /**
     * A column's version changes with ALTER COLUMN, and not with VACUUM FULL. A table's changes if its writes may have been kept out of the
     * log, and with whatever is done to a partition. The age is that of the last transaction that may have changed it.
     */
    private static final String VERSIONS = """
            WITH shared AS (SELECT prrelid, r.oid, p.xmin, least(age(r.xmin), age(p.xmin)) AS age
              FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = 'crosswalk'),
            part AS (SELECT prrelid AS root, inhrelid, i.xmin, age(c.xmin) AS age_of_file
              FROM shared, pg_partition_tree(prrelid) JOIN pg_inherits i ON inhrelid = relid JOIN pg_class c ON c.oid = relid)
            SELECT prrelid, attname::text, concat_ws(' ', prrelid, attnum, a.xmin) AS version, age(a.xmin)
            FROM shared JOIN pg_attribute a ON attrelid = prrelid AND attnum > 0
            UNION ALL SELECT prrelid, '', concat_ws(' ', 'table', prrelid, oid, xmin,
                ARRAY(SELECT (inhrelid, xmin::text, pg_relation_filenode(inhrelid)) FROM part WHERE root = prrelid ORDER BY inhrelid)),
              least(age, (SELECT min(least(age(xmin), age_of_file)) FROM part WHERE root = prrelid)) FROM shared
            UNION ALL SELECT prrelid, 'tableoid', concat_ws(' ', 'partitions', prrelid, oid, xmin,
                ARRAY(SELECT (inhrelid, xmin::text) FROM part WHERE root = prrelid ORDER BY inhrelid)),
              least(age, (SELECT min(age(xmin)) FROM part WHERE root = prrelid))
            FROM shared
            UNION ALL SELECT prrelid, 'ctid', concat_ws(' ', 'sequences', array_agg((s.oid, pg_relation_filenode(s.oid)) ORDER BY s.oid)), NULL
            FROM shared JOIN LATERAL (
              SELECT refobjid AS oid FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid WHERE adrelid = prrelid
              UNION SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refobjid = prrelid AND deptype = 'i') d ON true
            JOIN pg_class s ON s.oid = d.oid AND relkind = 'S' GROUP BY prrelid""";

    private static final String WHOLE_TABLE = "";

    /** The same without the partitions' files. No column can have this name. */
    private static final String PARTITIONS = "tableoid";

    /** Those that its columns draw from, whichever table has its name by now. A RESTART gives one a new file. No column can have this name. */
    private static final String SEQUENCES = "ctid";

    private final SetMultimap<Long, String> unaltered = HashMultimap.create();
    private final Installation installation;

    Alterations(Session session, Installation installation) throws SQLException {
        this.installation = installation;
        session.read(
                "SELECT prrelid, attname FROM (" + VERSIONS + ") v, crosswalk.state WHERE version = ANY (key_versions)",
                row -> unaltered.put(row.getLong(1), row.getString(2)));
    }

    /**
     * Format 11 noted no versions, and format 12 only those of keys. What is older than their last write is taken for unaltered, since they
     * compared the tables within seconds of any change. So nothing may write the state before this.
     */
    static void takeOver(Session session) throws SQLException {
        session.run("""
                UPDATE crosswalk.state s SET key_versions = key_versions || ARRAY(SELECT version FROM (%s) v WHERE age >= age(s.xmin)
                  AND NOT EXISTS (SELECT FROM unnest(key_versions) old WHERE starts_with(old, rtrim(version, '0123456789'))))
                WHERE NOT EXISTS (SELECT FROM unnest(key_versions) old WHERE starts_with(old, 'table'))""".formatted(VERSIONS));
    }

    /** The oids of those that the last start did not know, and that still have the empty file with which they were made. */
    static List<String> newEmptyPartitions(Session session) throws SQLException {
        return session.texts("""
                SELECT relid::oid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid, pg_partition_tree(prrelid), crosswalk.state
                WHERE pubname = 'crosswalk' AND level > 0 AND pg_relation_size(relid) = 0 AND coalesce(pg_relation_filenode(relid), relid) = relid
                  AND NOT EXISTS (SELECT FROM unnest(key_versions) version WHERE version LIKE 'partitions %(' || relid::oid || ',%')""");
    }

    /** The bases have all that has been done to the tables so far. */
    static void forget(Session session, Installation installation) throws SQLException {
        session.run("UPDATE crosswalk.state SET key_versions = ARRAY(SELECT version FROM (" + VERSIONS + ") v)");
        installation.requireSameShape(session);
        session.commit();
    }

    /** Whether a row in the log may have keys, names or references that the bases know as other rows'. */
    boolean mayMislead(SharedTable shared) {
        return (shared.isPartitioned() && !unaltered.containsEntry(shared.oid(), WHOLE_TABLE))
                || alters(shared, shared.key())
                || alters(shared, Iterables.concat(shared.table().uniques()))
                || shared.table().foreignKeys().stream()
                        .anyMatch(key -> alters(installation.table(key.parent()), key.parentColumns()));
    }

    /** For the rest of the log. */
    KeyTrail newTrail() {
        KeyTrail trail = new KeyTrail(Maps.transformValues(installation.tables(), shared -> {
            if (!unaltered.containsEntry(shared.oid(), WHOLE_TABLE)) {
                return unaltered.containsEntry(shared.oid(), PARTITIONS) && !alters(shared, shared.key())
                        ? KeyTrail.Certainty.UNLESS_EMPTIED
                        : KeyTrail.Certainty.NONE;
            }
            if (!alters(shared, shared.key())) {
                return KeyTrail.Certainty.SURE;
            }
            return alters(shared, Iterables.concat(shared.naming().names()))
                    ? KeyTrail.Certainty.KEYS_AND_NAMES_ALTERED
                    : KeyTrail.Certainty.KEYS_ALTERED;
        }));
        installation.tables().values().stream()
                .filter(shared -> unaltered.containsEntry(shared.oid(), SEQUENCES))
                .forEach(trail::noteSameSequences);
        return trail;
    }

    private boolean alters(SharedTable shared, Iterable<Integer> columns) {
        return !Iterables.all(
                columns,
                i -> unaltered.containsEntry(
                        shared.oid(), shared.columns().get(i).bareName()));
    }
}
