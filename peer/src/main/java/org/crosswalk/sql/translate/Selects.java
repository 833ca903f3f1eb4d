package org.crosswalk.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Translates one SELECT with its clauses. */
record Selects(Program program, Scope outer) {
    private static final int MAX_COLUMNS = 2000;

    Relation select(SqlParser.SelectContext select, SqlParser.@Nullable OrderByContext order) {
        From from = select.from() == null ? From.NOTHING : From.translate(select.from(), program, outer);
        Scope scope = outer.withColumns(from.columns());
        List<Scope.Column> results = new ArrayList<>();
        for (SqlParser.ItemContext item : select.item()) {
            if (item instanceof SqlParser.OutputContext output) {
                results.add(new Scope.Column(name(output), new Expressions(program, scope).term(output.expr())));
            } else {
                results.addAll(star((SqlParser.StarContext) item, scope));
            }
            if (results.size() > MAX_COLUMNS) {
                throw new StatementException("a SELECT may have " + MAX_COLUMNS + " columns");
            }
        }
        results.forEach(_ -> program.countBuffer());

        Expressions clauses = new Expressions(program, scope.withAliases(results));
        StringBuilder tail = new StringBuilder(select.from() == null ? "" : " FROM " + from.sql());
        if (select.where != null) {
            tail.append(" WHERE ").append(clauses.filter(select.where));
        }
        if (select.exprs() != null) {
            tail.append(select.exprs().expr().stream()
                    .map(key -> clauses.termOrPosition(key, results).asKey())
                    .collect(joining(", ", " GROUP BY ", "")));
        }
        if (select.having != null) {
            tail.append(" HAVING ").append(clauses.filter(select.having));
        }
        tail.append(clauses.orderBy(order, results));
        return new Relation(select.DISTINCT() == null ? "SELECT " : "SELECT DISTINCT ", results, tail.toString());
    }

    private static List<Scope.Column> star(SqlParser.StarContext star, Scope scope) {
        List<Scope.Column> columns = scope.columnsOf(star.name() == null ? null : Syntax.unquoted(star.name()));
        if (columns.isEmpty()) {
            throw new StatementException(Syntax.source(star) + " names no table of the FROM");
        }
        return columns.stream()
                .map(column -> new Scope.Column(column.name(), column.term()))
                .toList();
    }

    private static String name(SqlParser.OutputContext output) {
        if (output.alias() != null) {
            return Syntax.name(output.alias());
        }
        return Syntax.bare(output.expr()) instanceof SqlParser.ReferenceContext reference
                ? Syntax.unquoted(reference.column)
                : Syntax.source(output.expr());
    }
}
