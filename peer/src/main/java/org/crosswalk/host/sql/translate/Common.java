package org.crosswalk.host.sql.translate;

import java.util.List;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** One query of a WITH, and its definition in SQLite. */
record Common(Scope.Source source, String sql) {
    static Common define(SqlParser.CommonContext common, boolean recursive, Queries around) {
        String name = Syntax.unquoted(common.name());
        Program program = around.program();
        SqlParser.QueryContext query = common.query();
        // Some dialects do without the word RECURSIVE, which is clear enough if the name means nothing else.
        boolean seesItself = recursive
                || around.scope().allSources().stream()
                        .noneMatch(source -> source.name().equalsIgnoreCase(name));
        if (!(seesItself
                && query.body() instanceof SqlParser.CompoundContext union
                && query.common().isEmpty()
                && query.orderBy() == null
                && Syntax.mentions(union.body(1), name) > 0)) {
            Subquery plain = Subquery.of(() -> around.query(query), program);
            return of(
                    source(name, common.names(), plain.rows(), program),
                    plain.sql(),
                    plain.merged(),
                    plain.expansion(),
                    program);
        }
        // SQLite runs the recursive part for one row at a time, and not for a round of them.
        if (union.ALL() != null && union.body(1) instanceof SqlParser.SelectContext step && step.DISTINCT() != null) {
            throw new StatementException("the recursive part of " + name
                    + " cannot be DISTINCT after UNION ALL; UNION takes out the repeated rows of all rounds");
        }
        Subquery start = Subquery.of(() -> around.body(union.body(0), null), program);
        Relation first = start.rows();
        Scope.Source self = source(name, common.names(), first, program);
        Subquery again = Subquery.of(
                () -> new Queries(program, around.scope().withSource(self)).body(union.body(1), null), program);
        Relation next = again.rows();
        List<SqlType> types = Queries.commonTypes(List.of(first.terms(), next.terms()));
        for (int i = 0; i < types.size(); i++) {
            if (types.get(i).kind() != self.types().get(i).kind()) {
                throw new StatementException("column " + self.columnNames().get(i) + " of " + name + " becomes "
                        + types.get(i).kind() + " in the recursive part; CAST it to that in the first part");
            }
        }
        String rest = next.widened(types, program).sql() + around.paging(query.paging());
        // A recursive query is never merged into what reads it.
        return of(
                self,
                first.sql() + Queries.operator(union) + rest,
                List.of(),
                start.expansion().and(again.expansion()),
                program);
    }

    /** The names that a list after an alias gives the columns, or else their own. */
    static List<String> columnNames(SqlParser.@Nullable NamesContext given, Relation rows) {
        if (given == null) {
            return rows.names();
        }
        if (given.name().size() != rows.columns().size()) {
            throw new StatementException(
                    Syntax.source(given) + " names " + given.name().size() + " columns, but the query has "
                            + rows.columns().size());
        }
        return given.name().stream().map(Syntax::unquoted).toList();
    }

    private static Scope.Source source(
            String name, SqlParser.@Nullable NamesContext given, Relation rows, Program program) {
        return new Scope.Source(
                name, program.freshName(), columnNames(given, rows), rows.types(), List.of(), Expansion.NONE);
    }

    private static Common of(
            Scope.Source source, String query, List<Term> merged, Expansion expansion, Program program) {
        return new Common(
                new Scope.Source(
                        source.name(),
                        source.sql(),
                        source.columnNames(),
                        source.types(),
                        merged,
                        expansion.copied(program.merging.chars(query))),
                source.sql() + " AS (" + query + ")");
    }
}
