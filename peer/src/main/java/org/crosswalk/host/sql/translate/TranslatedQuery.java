package org.crosswalk.host.sql.translate;

import java.util.List;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;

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
        this(text, peer, () -> {});
    }

    /** The same for a query that ends with whatever the checkpoint throws, while it is translated or run. */
    public TranslatedQuery(String text, Peer peer, Runnable checkpoint) {
        SqlParser.QueryContext syntax = Syntax.query(text);
        program = new Program(syntax.stop.getTokenIndex() + 1, checkpoint);
        List<Scope.Source> tables =
                peer.tables().values().stream().map(TranslatedQuery::source).toList();
        query = TranslationLimit.within(
                checkpoint, () -> new Queries(program, new Scope(null, List.of(), tables)).query(syntax));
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

    private static Scope.Source source(Table table) {
        return new Scope.Source(
                table.name(),
                Layout.name(table),
                table.columns().stream().map(Table.Column::name).toList(),
                table.columns().stream()
                        .map(column -> SqlType.of(column.type()))
                        .toList(),
                List.of(),
                Expansion.NONE);
    }
}
