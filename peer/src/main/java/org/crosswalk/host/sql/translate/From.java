package org.crosswalk.host.sql.translate;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;

/** A FROM clause, translated for SQLite, and the columns that it offers. */
record From(String sql, List<Scope.Column> columns) {
    static final From NOTHING = new From("", List.of());

    /** A comma binds less tightly than any JOIN, whereas SQLite takes them all from left to right. */
    static From translate(SqlParser.FromContext from, Program program, Scope outer) {
        From all = NOTHING;
        for (SqlParser.JoinedContext item : from.joined()) {
            // Only a join that keeps unmatched rows of its right side can tell the two orders apart.
            boolean apart = item.join().stream().anyMatch(join -> join.RIGHT() != null || join.FULL() != null);
            From joined = source(item.source(), program, outer);
            Scope around = apart ? outer : outer.withColumns(all.columns);
            for (SqlParser.JoinContext join : item.join()) {
                joined = joined.join(join, source(join.source(), program, outer), program, around);
            }
            all = all.columns.isEmpty() ? joined : all.beside(joined, apart);
        }
        return all;
    }

    private From beside(From next, boolean apart) {
        return new From(
                sql + " JOIN " + (apart ? "(" + next.sql + ")" : next.sql),
                Stream.concat(columns.stream(), next.columns.stream()).toList());
    }

    private static From source(SqlParser.SourceContext source, Program program, Scope outer) {
        SqlParser.TableContext table = source.table();
        if (table != null) {
            Scope.Source found = outer.source(Syntax.unquoted(table.name()));
            program.expand(found.expansion().at(table.depth()));
            return named(found, table.alias() == null ? found.name() : Syntax.name(table.alias()), program);
        }
        Subquery inner = Subquery.of(() -> new Queries(program, outer).query(source.query()), program);
        program.expand(inner.expansion());
        Relation rows = inner.rows();
        List<String> names = Common.columnNames(source.names(), rows);
        String name = source.alias() == null ? "" : Syntax.name(source.alias());
        return named(
                new Scope.Source(name, "(" + inner.sql() + ")", names, rows.types(), inner.merged(), inner.expansion()),
                name,
                program);
    }

    private static From named(Scope.Source source, String name, Program program) {
        String alias = program.freshName();
        List<Scope.Column> columns = new ArrayList<>();
        for (int i = 0; i < source.types().size(); i++) {
            Term term =
                    Term.column(alias + "." + Layout.column(i), source.types().get(i));
            columns.add(new Scope.Column(name, source.columnNames().get(i), term, false));
        }
        program.merging.define(columns.stream().map(Scope.Column::term).toList(), List.of(source.merged()));
        return new From(source.sql() + " " + alias, columns);
    }

    private From join(SqlParser.JoinContext join, From right, Program program, Scope outer) {
        String both = sql + (join.side == null ? "" : " " + join.side.getText()) + " JOIN " + right.sql;
        List<Scope.Column> all = new ArrayList<>(columns);
        all.addAll(right.columns);
        if (join.expr() != null) {
            return new From(both + " ON " + new Expressions(program, outer.withColumns(all)).filter(join.expr()), all);
        }
        Scope leftScope = new Scope(null, columns, List.of());
        Scope rightScope = new Scope(null, right.columns, List.of());
        StringJoiner on = new StringJoiner(" AND ", " ON ", "").setEmptyValue("");
        List<Scope.Column> merged = new ArrayList<>();
        for (String name : sharedNames(join, leftScope, rightScope)) {
            List<Term> pair = program.unify(List.of(leftScope.column(null, name), rightScope.column(null, name)));
            on.add(pair.getFirst().sql() + " = " + pair.getLast().sql());
            Term either = join.FULL() != null
                    ? Term.open(
                            "coalesce(" + Term.list(pair) + ")", pair.getFirst().type())
                    : pair.get(join.RIGHT() == null ? 0 : 1);
            merged.add(new Scope.Column(name, either));
            all.replaceAll(column -> column.name().equalsIgnoreCase(name)
                    ? new Scope.Column(column.table(), column.name(), column.term(), true)
                    : column);
        }
        merged.addAll(all);
        return new From(both + on, merged);
    }

    private static List<String> sharedNames(SqlParser.JoinContext join, Scope left, Scope right) {
        if (join.names() != null) {
            return join.names().name().stream().map(Syntax::unquoted).toList();
        }
        return left.columnsOf(null).stream()
                .map(Scope.Column::name)
                .filter(name -> join.NATURAL() != null
                        && Scope.find(right.columns(), name).isPresent())
                .toList();
    }
}
