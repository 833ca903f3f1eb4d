package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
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
                star((SqlParser.StarContext) item, scope)
                        .forEach(column -> results.add(program.hidden.ofStar(select, column, program)));
            }
            if (results.size() > MAX_COLUMNS) {
                throw new StatementException("a SELECT may have " + MAX_COLUMNS + " columns");
            }
        }
        results.forEach(_ -> program.countBuffer());

        Expressions clauses = new Expressions(program, scope.withAliases(results));
        Uses uses = scope.uses();
        StringBuilder tail = new StringBuilder(select.from() == null ? "" : " FROM " + from.sql());
        int beforeGrouping = uses.mark();
        if (select.where != null) {
            tail.append(" WHERE ").append(clauses.filter(select.where));
        }
        List<Term> keys = select.exprs() == null
                ? List.of()
                : select.exprs().expr().stream()
                        .map(key -> clauses.groupKey(key, results))
                        .toList();
        uses.settle(beforeGrouping);
        if (!keys.isEmpty()) {
            tail.append(keys.stream().map(Term::asKey).collect(joining(", ", " GROUP BY ", "")));
        }
        Term having = select.having == null ? null : new Conditions(clauses, false).condition(select.having);
        int beforeOrder = uses.mark();
        String orderBy = clauses.orderBy(order, results);
        if (select.DISTINCT() != null) {
            requireSelected(
                    uses.outside(results.stream().map(Scope.Column::term).toList(), beforeOrder));
        }
        tail.append(having(having, keys.isEmpty() && !uses.hasAggregate() ? List.of() : uses.outside(keys, 0)));
        return new Relation(select.DISTINCT() == null ? "SELECT " : "SELECT DISTINCT ", results, tail + orderBy);
    }

    /** A column that is neither grouped nor aggregated has a meaning only where its whole group agrees on it. */
    private String having(@Nullable Term condition, List<Uses.Use> ungrouped) {
        String checks = ungrouped.stream()
                .filter(use -> !use.isAggregate())
                .map(use -> program.whenSeveral(
                        use.term().sql(),
                        use.name() + " has several values in one group; add it to GROUP BY, or put it in an aggregate"))
                .distinct()
                .collect(joining());
        if (checks.isEmpty()) {
            return condition == null ? "" : " HAVING " + condition.sql();
        }
        return " HAVING CASE" + checks + " ELSE " + (condition == null ? "1" : condition.sql()) + " END";
    }

    private static void requireSelected(List<Uses.Use> unselected) {
        if (!unselected.isEmpty()) {
            throw new StatementException("a SELECT DISTINCT can be ordered only by what it selects, not by "
                    + unselected.getFirst().name());
        }
    }

    private static List<Scope.Column> star(SqlParser.StarContext star, Scope scope) {
        List<Scope.Column> columns = scope.columnsOf(star.name() == null ? null : Syntax.unquoted(star.name()));
        if (columns.isEmpty()) {
            throw new StatementException(Syntax.source(star) + " names no table of the FROM");
        }
        columns.forEach(column -> scope.uses().column(column.name(), column.term()));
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
