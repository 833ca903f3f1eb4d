package org.crosswalk.host.sql.translate;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;

/**
 * A query, translated for SQLite. Its result columns stay apart from the rest of the text, because a UNION or an IN may
 * still have to widen them.
 *
 * @param head what comes before the result columns, such as {@code SELECT DISTINCT}
 * @param tail what comes after them, from FROM on
 */
record Relation(String head, List<Scope.Column> columns, String tail) {
    /** All of a source, such as a query in parentheses, whose columns are named by position. */
    static Relation over(String source, List<String> names, List<SqlType> types, Program program) {
        String alias = program.freshName();
        List<Scope.Column> columns = IntStream.range(0, names.size())
                .mapToObj(
                        i -> new Scope.Column(names.get(i), Term.column(alias + "." + Layout.column(i), types.get(i))))
                .toList();
        return new Relation("SELECT ", columns, " FROM " + source + " " + alias);
    }

    /** The same rows as a plain SELECT, to which any clause can be added. */
    Relation wrapped(Program program) {
        Relation outer = over("(" + sql() + ")", names(), types(), program);
        program.merging.define(outer.terms(), List.of(terms()));
        return outer;
    }

    Relation widened(List<SqlType> types, Program program) {
        List<Scope.Column> wider = IntStream.range(0, columns.size())
                .mapToObj(i -> new Scope.Column(
                        columns.get(i).name(), program.widen(columns.get(i).term(), types.get(i))))
                .toList();
        return new Relation(head, wider, tail);
    }

    Relation followedBy(String clause) {
        return new Relation(head, columns, tail + clause);
    }

    List<String> names() {
        return columns.stream().map(Scope.Column::name).toList();
    }

    List<Term> terms() {
        return columns.stream().map(Scope.Column::term).toList();
    }

    List<SqlType> types() {
        return terms().stream().map(Term::type).toList();
    }

    String sql() {
        StringJoiner text = new StringJoiner(", ", head, tail);
        for (int i = 0; i < columns.size(); i++) {
            text.add(columns.get(i).term().sql() + " AS " + Layout.column(i));
        }
        return text.toString();
    }
}
