package org.crosswalk.host.sql.translate;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.jspecify.annotations.Nullable;

/**
 * A user's query, written anew for SQLite. Nothing of the user's text remains in it but constants, which is why a query
 * cannot write or reach a file. It runs on a connection with {@link Callbacks}.
 */
public final class TranslatedQuery {
    final Program program;
    private final Relation query;
    private final String sql;

    /** Throws a StatementException or a ValueException that says what is wrong with the query. */
    public TranslatedQuery(String text, Peer peer) {
        this(text, peer, null, () -> {});
    }

    /** The same for a query that sees only what the rights allow, if there are any. It ends with whatever the checkpoint throws, while it is translated or run. */
    public TranslatedQuery(String text, Peer peer, @Nullable Rights rights, Runnable checkpoint) {
        this(text, peer, rights, Set.of(), false, checkpoint);
    }

    /** The same on a connection that has pending rows of some tables. If edits are made of its answer, it heeds {@link HiddenCells}. */
    public TranslatedQuery(
            String text,
            Peer peer,
            @Nullable Rights rights,
            Set<String> overlaid,
            boolean isForEdit,
            Runnable checkpoint) {
        SqlParser.QueryContext syntax = Syntax.query(text);
        program = new Program(
                syntax.stop.getTokenIndex() + 1,
                isForEdit && rights != null ? HiddenCells.of(rights, syntax) : HiddenCells.AS_NULL,
                checkpoint);
        try {
            query = TranslationLimit.within(
                    checkpoint,
                    () -> new Queries(program, new Scope(null, List.of(), sources(peer, rights, overlaid, syntax)))
                            .query(syntax));
        } catch (UnknownNameException unknown) {
            if (rights != null) {
                refuseIfHidden(unknown, peer, rights);
            }
            throw unknown;
        }
        sql = TranslationLimit.within(checkpoint, query::sql);
    }

    public String sql() {
        return sql;
    }

    /** As the user wrote them. */
    public List<String> columns() {
        return query.names();
    }

    public List<SqlType> types() {
        return query.types();
    }

    /** At how many places SQLite may keep a long value while the query runs. */
    public int buffers() {
        return Math.max(1, program.buffers());
    }

    private List<Scope.Source> sources(
            Peer peer, @Nullable Rights rights, Set<String> overlaid, SqlParser.QueryContext syntax) {
        boolean isPlain = rights != null && PlainFilters.areAllOf(syntax);
        return rights == null
                ? peer.tables().values().stream()
                        .map(table -> source(table, Layout.name(table)))
                        .toList()
                : rights.tables().values().stream()
                        .map(ofTable -> source(
                                ofTable.narrowed(),
                                new PermittedRows(
                                                ofTable,
                                                program,
                                                overlaid.contains(
                                                        ofTable.table().name()))
                                        .sql(isPlain)))
                        .toList();
    }

    private static void refuseIfHidden(UnknownNameException unknown, Peer peer, Rights rights) {
        for (Table table : peer.tables().values()) {
            List<Integer> columns = IntStream.range(0, table.columns().size())
                    .filter(column ->
                            unknown.isOf("column", table.columns().get(column).name()))
                    .boxed()
                    .toList();
            if (rights.names(table) || unknown.isOf("table", table.name())) {
                rights.requireReadable(table, columns);
            }
        }
    }

    private static Scope.Source source(Table table, String sql) {
        return new Scope.Source(
                table.name(),
                sql,
                table.columns().stream().map(Table.Column::name).toList(),
                table.columns().stream()
                        .map(column -> SqlType.of(column.type()))
                        .toList(),
                List.of(),
                Expansion.NONE);
    }
}
