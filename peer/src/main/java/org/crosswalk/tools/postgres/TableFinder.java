package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;

/** Finds a peer's tables in PostgreSQL's catalogue. Of several with one name, its schema.sql tells which is meant. */
record TableFinder(Session session, Peer peer, String schemaText) {
    private static final String TABLE = """
            SELECT c.oid, format('%I.%I', nspname, relname),
              CASE WHEN relreplident NOT IN ('d', 'f') THEN 'its REPLICA IDENTITY is neither DEFAULT nor FULL'
                WHEN relkind = 'r' AND relhassubclass THEN 'other tables inherit from it'
                WHEN row_security_active(c.oid) THEN 'a policy hides rows from this role, which needs BYPASSRLS'
                WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype IN ('p', 'u', 'x') AND condeferrable)
                  THEN 'it has a DEFERRABLE key, which PostgreSQL does not check for arriving rows' ELSE '' END,
              lower(nspname || '_' || relname)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p') AND NOT relispartition AND nspname !~ '^(pg_|information_schema$|crosswalk$)'
              AND ? IN (lower(relname), lower(nspname || '_' || relname))""";

    /** A domain is taken as its underlying type, so that a base has none of its rules. */
    private static final String COLUMNS = """
            WITH RECURSIVE typed (num, type, mod) AS (
              SELECT attnum, atttypid, atttypmod FROM pg_attribute WHERE attrelid = ?::oid
              UNION SELECT num, typbasetype, typtypmod FROM typed JOIN pg_type ON oid = type WHERE typtype = 'd')
            SELECT attname, quote_ident(attname), format_type(type, mod), format_type(type, -1),
              CASE WHEN attidentity <> '' THEN format('nextval(%L)', pg_get_serial_sequence(attrelid::regclass::text, attname))
                ELSE pg_get_expr(adbin, adrelid) END,
              EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey))
            FROM pg_attribute JOIN typed ON num = attnum JOIN pg_type t ON t.oid = type AND typtype <> 'd'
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
        for (Table table : order.depthFirstPostOrder(peer.tables().values())) {
            tables.put(table.name(), find(table));
        }
        return tables;
    }

    private Table parent(Table.ForeignKey key) {
        return Objects.requireNonNull(peer.tables().get(key.parent()));
    }

    private SharedTable find(Table table) throws SQLException {
        List<List<String>> found = session.rows(TABLE, table.name());
        if (found.size() > 1) {
            found.removeIf(one -> !schemaText.contains("TABLE " + one.get(1) + " (")
                    || peer.tables().containsKey(one.get(3)));
        }
        require(
                found.size() == 1,
                table,
                "the database has " + (found.isEmpty() ? "no such table" : "several of that name"));
        long oid = Long.parseLong(found.getFirst().get(0));
        require(found.getFirst().get(2).isEmpty(), table, found.getFirst().get(2));
        Map<Integer, SharedTable.Column> columns = new TreeMap<>();
        Set<Integer> key = new HashSet<>();
        session.read(
                COLUMNS,
                row -> {
                    int position = table.position(row.getString(1));
                    if (position >= 0) {
                        boolean isConstant =
                                table.columns().get(position).defaultValue().isReal();
                        columns.put(
                                position,
                                new SharedTable.Column(
                                        row.getString(2),
                                        row.getString(3),
                                        row.getString(4),
                                        isConstant ? null : row.getString(5)));
                    }
                    if (row.getBoolean(6)) {
                        key.add(position);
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
        require(key.equals(Set.copyOf(table.key())), table, "it has another primary key in PostgreSQL");
        return new SharedTable(table, oid, found.getFirst().get(1), List.copyOf(columns.values()));
    }

    private static void require(boolean isMet, Table table, String cause) {
        if (!isMet) {
            throw new IllegalArgumentException("the table " + table.name() + " cannot be attached: " + cause);
        }
    }
}
