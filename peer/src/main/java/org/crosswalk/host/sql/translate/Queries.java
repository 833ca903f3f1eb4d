package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.jspecify.annotations.Nullable;

/** Translates whole queries: WITH, set operations, VALUES and paging. */
record Queries(Program program, Scope scope) {
    Relation query(SqlParser.QueryContext query) {
        Queries inner = this;
        StringJoiner with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
        for (SqlParser.CommonContext common : query.common()) {
            Common defined = Common.define(common, query.RECURSIVE() != null, inner);
            with.add(defined.sql());
            inner = new Queries(program, inner.scope.withSource(defined.source()));
        }
        Relation rows = inner.body(query.body(), query.orderBy());
        return new Relation(with + rows.head(), rows.columns(), rows.tail() + paging(query.paging()));
    }

    Relation body(SqlParser.BodyContext body, SqlParser.@Nullable OrderByContext order) {
        if (body instanceof SqlParser.SelectContext select) {
            return new Selects(program, scope).select(select, order);
        }
        Relation rows = switch (body) {
            case SqlParser.CompoundContext compound -> compound(compound);
            case SqlParser.ValuesContext values -> values(values);
            default -> query(((SqlParser.NestedContext) body).query()).wrapped(program);
        };
        if (order != null && !program.merging.isSafe(rows)) {
            rows = Relation.over("(" + rows.sql() + Subquery.KEPT_APART + ")", rows.names(), rows.types(), program);
        }
        Expressions keys = new Expressions(program, scope.withColumns(rows.columns()));
        return rows.followedBy(keys.orderBy(order, rows.columns()));
    }

    String paging(SqlParser.PagingContext paging) {
        if (paging.limit == null && paging.offset == null) {
            return "";
        }
        return " LIMIT " + count(paging.limit, "LIMIT", -1) + " OFFSET " + count(paging.offset, "OFFSET", 0);
    }

    static String operator(SqlParser.CompoundContext compound) {
        if (compound.ALL() != null && compound.UNION() == null) {
            throw new StatementException("only UNION takes ALL");
        }
        return " " + compound.op.getText() + (compound.ALL() == null ? " " : " ALL ");
    }

    /**
     * A list of rows as a source. Unless it has seen a WITH, SQLite compiles it into one coroutine, which two halves of a UNION
     * ALL that are merged in order would both draw from. The WITH query is not read, since only some hundred can be.
     */
    static String listed(String rows, int width) {
        String columns = IntStream.range(0, width)
                .mapToObj(i -> "NULL AS " + Layout.column(i))
                .collect(joining(", "));
        return "(WITH unread AS (SELECT 1) SELECT " + columns + " WHERE 0 UNION ALL SELECT * FROM (VALUES " + rows + ")"
                + Subquery.KEPT_APART + ")";
    }

    /** The common type of each column of these rows. */
    static List<SqlType> commonTypes(List<List<Term>> rows) {
        int width = rows.getFirst().size();
        for (List<Term> row : rows) {
            if (row.size() != width) {
                throw new StatementException(width + " columns are put together with " + row.size());
            }
        }
        return IntStream.range(0, width)
                .mapToObj(i ->
                        Program.commonType(rows.stream().map(row -> row.get(i)).toList()))
                .toList();
    }

    private Relation compound(SqlParser.CompoundContext compound) {
        Relation left = body(compound.body(0), null);
        Relation right = body(compound.body(1), null);
        List<SqlType> types = commonTypes(List.of(left.terms(), right.terms()));
        List<Relation> halves = List.of(left.widened(types, program), right.widened(types, program));
        String both = halves.stream().map(Relation::sql).collect(joining(operator(compound), "(", ")"));
        Relation rows = Relation.over(both, left.names(), types, program);
        program.merging.define(
                rows.terms(), halves.stream().map(Relation::terms).toList());
        return rows;
    }

    private Relation values(SqlParser.ValuesContext values) {
        Expressions expressions = new Expressions(program, scope);
        List<List<Term>> rows = values.exprs().stream().map(expressions::terms).toList();
        List<SqlType> types = commonTypes(rows);
        String list = rows.stream()
                .map(row -> "(" + Term.list(program.widen(row, types)) + ")")
                .collect(joining(", "));
        List<String> names = IntStream.rangeClosed(1, types.size())
                .mapToObj(i -> "column" + i)
                .toList();
        return Relation.over(listed(list, types.size()), names, types, program);
    }

    private long count(SqlParser.@Nullable OperandContext count, String clause, long absent) {
        return count == null
                ? absent
                : Literals.whole(new Expressions(program, scope).term(count).constant(), clause);
    }
}
