package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;

/** Finds a peer's tables in PostgreSQL's catalogue. Of several with one name, its schema.sql tells which is meant. */
record TableFinder(Session session, Peer peer, List<Mapping> mappings, String schemaText) {
    private static final int MOST_COLUMNS_OF_A_RELATION = 1_600;

    /** With whether it is where shared tables are: in a schema that has one, or on the search path. */
    private static final String TABLES = """
            SELECT c.oid, format('%I.%I', nspname, relname), relname, nspname || '_' || relname,
              pg_table_is_visible(c.oid) OR nspname IN (SELECT schemaname FROM pg_publication_tables WHERE pubname = 'crosswalk'), relkind
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p') AND NOT relispartition AND nspname !~ '^(pg_|information_schema$|crosswalk$)'""";

    /** Of a table or one of its partitions. */
    private static final String OBSTACLES = """
            SELECT CASE WHEN relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) THEN 'other tables inherit from it'
                WHEN relkind = 'f' OR relkind = 'r' AND relpersistence <> 'p' THEN c.oid::regclass || ' is unlogged or foreign, so the log lacks its rows'
                WHEN c.oid = root AND row_security_active(c.oid) THEN 'a policy hides rows from this role, which needs BYPASSRLS'
                WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype IN ('p', 'u', 'x') AND condeferrable)
                  THEN 'it has a DEFERRABLE key, which PostgreSQL does not check for arriving rows' END
            FROM pg_class c, CAST(? AS oid) root WHERE c.oid = root OR c.oid IN (SELECT relid FROM pg_partition_tree(root))""";

    /**
     * The table and its partitions of which the log would not tell these columns, or in which they are no key. PostgreSQL refuses all updates
     * and deletes of a published table that has no REPLICA IDENTITY.
     */
    private static final String WITHOUT_THE_KEY = """
            SELECT c.oid::regclass::text, coalesce(min(quote_ident(i.relname)), '') FROM CAST(? AS oid) root CROSS JOIN CAST(? AS text[]) key
              JOIN pg_class c ON c.oid = root OR c.oid IN (SELECT relid FROM pg_partition_tree(root))
              LEFT JOIN pg_index x ON indrelid = c.oid AND indisunique AND indisvalid AND indpred IS NULL AND indnkeyatts = cardinality(key)
                AND key <@ ARRAY(SELECT attname::text FROM pg_attribute
                  WHERE attrelid = c.oid AND attnotnull AND attnum = ANY (indkey[0 : indnkeyatts - 1]))
              LEFT JOIN pg_class i ON i.oid = indexrelid
            GROUP BY c.oid, c.relreplident, root
            HAVING count(*) FILTER (WHERE CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident WHEN 'f' THEN indisunique END) = 0
            ORDER BY c.oid <> root""";

    /** A domain is taken as its underlying type, so that a base has none of its rules. */
    private static final String COLUMNS = """
            WITH RECURSIVE typed (num, type, mod) AS (
              SELECT attnum, atttypid, atttypmod FROM pg_attribute WHERE attrelid = ?::oid
              UNION SELECT num, typbasetype, typtypmod FROM typed JOIN pg_type ON oid = type WHERE typtype = 'd')
            SELECT attname, quote_ident(attname), format_type(type, mod), format_type(type, -1),
              CASE WHEN attidentity <> '' THEN format('nextval(%L)', pg_get_serial_sequence(attrelid::regclass::text, attname))
                ELSE coalesce(pg_get_expr(adbin, adrelid), (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid)) END,
              t.typnamespace <> 'pg_catalog'::regnamespace,
              attname IN (SELECT k.attname FROM pg_partition_tree(a.attrelid) JOIN pg_partitioned_table ON partrelid = relid
                JOIN pg_attribute k ON k.attrelid = partrelid AND k.attnum = ANY (partattrs) WHERE partstrat <> 'h')
            FROM pg_attribute a JOIN typed ON num = attnum JOIN pg_type t ON t.oid = type AND typtype <> 'd'
              LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''""";

    /** Parents first. A cycle is cut where a reference may be NULL, since {@link Differences} can set that afterwards. */
    SequencedMap<String, SharedTable> findAll() throws SQLException {
        Traverser<Table> ancestry = Traverser.forGraph(child -> Lists.transform(child.foreignKeys(), this::parent));
        Traverser<Table> order = Traverser.forGraph(child -> child.foreignKeys().stream()
                .filter(key -> key.columns().stream()
                                .allMatch(column -> child.columns().get(column).notNull())
                        || !Iterables.contains(ancestry.breadthFirst(parent(key)), child))
                .map(this::parent)
                .toList());
        SequencedMap<String, SharedTable> tables = new LinkedHashMap<>();
        List<List<String>> all = session.rows(TABLES);
        for (Table table : order.depthFirstPostOrder(peer.tables().values())) {
            tables.put(table.name(), find(table, all));
        }
        return tables;
    }

    private Table parent(Table.ForeignKey key) {
        return Objects.requireNonNull(peer.tables().get(key.parent()));
    }

    private SharedTable find(Table table, List<List<String>> all) throws SQLException {
        List<String> inBase = session.texts(
                "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?)", SharedTable.baseOf(table));
        Predicate<List<String>> isNamed = one -> schemaText.contains("TABLE " + one.get(1) + " (");
        List<List<String>> found = new ArrayList<>(all);
        found.removeIf(one ->
                !table.name().equalsIgnoreCase(one.get(2)) && !table.name().equalsIgnoreCase(one.get(3)));
        // A namesake in another schema does not take the place of a table that has gone.
        found.removeIf(one -> !inBase.isEmpty() && one.get(4).equals("f") && !isNamed.test(one));
        if (found.size() > 1 && found.stream().anyMatch(isNamed)) {
            found.removeIf(one ->
                    !isNamed.test(one) || peer.tables().containsKey(one.get(3).toLowerCase(Locale.ROOT)));
        }
        require(
                found.size() == 1,
                table,
                "the database has " + (found.isEmpty() ? "no such table" : "several of that name"));
        // A comparison keeps each value twice in one relation, beside the key and two columns of its own.
        int mostColumns = (MOST_COLUMNS_OF_A_RELATION - table.key().size() - 2) / 2;
        require(
                table.columns().size() <= mostColumns,
                table,
                "at most " + mostColumns + " of its columns can be shared; leave the others out of schema.sql");
        long oid = Long.parseLong(found.getFirst().get(0));
        for (String obstacle : session.texts(OBSTACLES, oid)) {
            require(false, table, obstacle);
        }
        Map<Integer, SharedTable.Column> columns = new TreeMap<>();

        session.read(
                COLUMNS + " ORDER BY attnum",
                row -> {
                    // Of names that differ only in case, the one that has been shared stays so, and otherwise the older
                    // one is meant.
                    int position = table.position(row.getString(1));
                    if (position >= 0 && (!columns.containsKey(position) || inBase.contains(row.getString(1)))) {
                        boolean isConstant =
                                table.columns().get(position).defaultValue().isReal();
                        columns.put(
                                position,
                                new SharedTable.Column(
                                        row.getString(1),
                                        row.getString(2),
                                        row.getString(3),
                                        row.getString(4),
                                        isConstant ? null : row.getString(5),
                                        row.getBoolean(6),
                                        row.getBoolean(7)));
                    }
                },
                oid,
                oid);
        for (int i = 0; i < table.columns().size(); i++) {
            require(
                    columns.containsKey(i),
                    table,
                    "PostgreSQL lacks its column " + table.columns().get(i).name());
        }
        List<SharedTable.Column> ofKey = Lists.transform(table.key(), List.copyOf(columns.values())::get);
        for (List<String> lack : session.rows(
                WITHOUT_THE_KEY,
                oid,
                ofKey.stream().map(SharedTable.Column::bareName).toArray(String[]::new))) {
            require(
                    false,
                    table,
                    lack.getLast().isEmpty()
                            ? "it has another primary key in PostgreSQL"
                            : "the log would not tell its key; run ALTER TABLE %s REPLICA IDENTITY USING INDEX %s"
                                    .formatted(lack.getFirst(), lack.getLast()));
        }
        boolean isDrawn = ofKey.stream()
                .anyMatch(column -> String.valueOf(column.generator()).contains("nextval("));
        return new SharedTable(
                table,
                oid,
                found.getFirst().get(1),
                List.copyOf(columns.values()),
                Naming.of(table, isDrawn, peer, mappings),
                found.getFirst().get(5).equals("p"));
    }

    private static void require(boolean isMet, Table table, String cause) {
        if (!isMet) {
            throw new IllegalArgumentException("the table " + table.name() + " cannot be attached: " + cause);
        }
    }
}
