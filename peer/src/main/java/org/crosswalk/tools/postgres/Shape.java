package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;

/**
 * Two hashes of what PostgreSQL's catalogue says of the shared tables and their partitions.
 *
 * @param rows changes with any statement that may change shared values without writing them to the log, and with the peer's columns
 * @param rules changes with the other columns and the rules, which then have to be read again
 */
record Shape(String rows, String rules) {
    /** The file is that of now, whatever the transaction's snapshot. A partition that is attached again has a new row in pg_inherits. */
    private static final String QUERY = """
            WITH RECURSIVE part AS MATERIALIZED (
              SELECT name, to_regclass(name)::oid AS root, string_to_array(shared, chr(1)) AS shared, c.oid, relreplident, relrowsecurity
              FROM unnest(?::text[], ?::text[]) u (name, shared) LEFT JOIN pg_partition_tree(to_regclass(name)) p ON true
                LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = coalesce(p.relid::oid, to_regclass(name)::oid) OFFSET 0) c ON true
                WHERE c.oid = ANY (?::oid[]) IS NOT TRUE),
            typed (type) AS (
              SELECT unnest(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND attname = ANY (shared))) FROM part WHERE oid = root
              UNION SELECT (SELECT greatest(typbasetype, typelem) FROM pg_type WHERE oid = type) FROM typed)
            SELECT md5(concat(string_agg(concat_ws(' ', name, shared, root, p.oid, pg_relation_filenode(p.oid), relreplident <> 'n',
                (SELECT indkey::text FROM pg_index WHERE indrelid = p.oid AND indisreplident AND NOT indisprimary),
                  ARRAY(SELECT (attname, attnum, atttypid, atttypmod) FROM pg_attribute WHERE attrelid = p.oid AND attname = ANY (shared) ORDER BY attnum),
                  ARRAY(SELECT conkey::text FROM pg_constraint WHERE conrelid = p.oid AND contype = 'p'),
                  ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid = p.oid ORDER BY inhseqno),
                  ARRAY(SELECT oid FROM pg_publication_rel WHERE prrelid = p.oid AND prpubid = u.oid)), ',' ORDER BY p.oid),
                ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid IN (TABLE typed) ORDER BY oid),
                bool_and(pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot))),
              md5(concat(string_agg(concat_ws(' ', relrowsecurity, relreplident, (SELECT indexrelid FROM pg_index WHERE indrelid = p.oid AND indisreplident),
                  ARRAY(SELECT (attname, attnum, attidentity, attgenerated) FROM pg_attribute WHERE attrelid = p.oid AND attnum > 0 ORDER BY attnum),
                  ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = p.oid ORDER BY oid),
                  ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = p.oid ORDER BY inhrelid)), ',' ORDER BY p.oid),
                ARRAY(SELECT (oid, condeferrable, conrelid::regclass, confrelid::regclass,
                    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) ORDER BY attnum),
                    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey) ORDER BY attnum))
                  FROM pg_constraint WHERE conrelid IN (SELECT oid FROM part) OR confrelid IN (SELECT oid FROM part) ORDER BY oid)))
            FROM part p LEFT JOIN pg_publication u ON pubname = 'crosswalk'""";

    /** All that has been read of the catalogue is outdated. */
    static final class ChangedException extends SQLException {
        private static final long serialVersionUID = 1;
    }

    static Shape of(Session session, Collection<SharedTable> tables) throws SQLException {
        return without(List.of(), session, tables);
    }

    /** Lets the log go on past new partitions that have brought no rows, if nothing else has changed. It has all rows that they get. */
    void storeIfOnlyEmptyPartitionsAreNew(Session session, Collection<SharedTable> tables) throws SQLException {
        List<String> partitions = Alterations.newEmptyPartitions(session);
        if (!partitions.isEmpty()) {
            session.run(
                    "UPDATE crosswalk.state SET shape = ? WHERE shape = ?",
                    rows,
                    without(partitions, session, tables).rows);
        }
    }

    private static Shape without(List<String> partitions, Session session, Collection<SharedTable> tables)
            throws SQLException {
        List<String> hashes = session.rows(
                        QUERY,
                        tables.stream().map(SharedTable::name).toArray(String[]::new),
                        tables.stream()
                                .map(shared -> String.join(
                                        "\1", Lists.transform(shared.columns(), SharedTable.Column::bareName)))
                                .toArray(String[]::new),
                        partitions.toArray(String[]::new))
                .getFirst();
        return new Shape(hashes.getFirst(), hashes.getLast());
    }
}
