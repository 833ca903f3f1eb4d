package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.syntax.SqlLexer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a person may not read, or that a laptop is not sent, in a query from which edits are made. Taken for NULL, they would erase what is computed from them.
 * So a test of one in the statement's own WHERE is neither true nor false, its own star gives {@link #MARK} for it, and any other use fails.
 *
 * @param columns the names of those that she may read in only some of her rows
 * @param unsent of those, the ones that no row has, and so not even a WHERE may test
 */
public record HiddenCells(Set<String> columns, Set<String> unsent) {
    public static final Value MARK = Computation.derived("hidden", new Value[0]);

    static final HiddenCells AS_NULL = new HiddenCells(Set.of(), Set.of());

    static HiddenCells of(Rights rights, SqlParser.QueryContext query) {
        HiddenCells hidden = new HiddenCells(
                names(rights, query, PermittedRows::mayHide),
                names(
                        rights,
                        query,
                        (hers, column) -> hers.reading(column).stream()
                                .map(Right::condition)
                                .allMatch(Right.NEVER::equals)));
        hidden.refuseJoinsByName(query);
        return hidden;
    }

    private static Set<String> names(
            Rights rights, SqlParser.QueryContext query, BiPredicate<TableRights, Integer> test) {
        return rights.tables().values().stream()
                .filter(hers -> Syntax.mentions(query, hers.table().name()) > 0)
                .flatMap(hers -> hers.readable().stream()
                        .filter(column -> test.test(hers, column))
                        .map(column -> hers.table().columns().get(column).name()))
                .collect(Collectors.toSet());
    }

    /** USING and NATURAL compare cells without a reference to them. */
    private void refuseJoinsByName(SqlParser.QueryContext query) {
        Stream<String> compared =
                Trees.findAllTokenNodes(query, SqlLexer.NATURAL).isEmpty()
                        ? Trees.findAllRuleNodes(query, SqlParser.RULE_name).stream()
                                .filter(name -> name.getParent().getParent() instanceof SqlParser.JoinContext)
                                .map(HiddenCells::lowerCase)
                        : columns.stream();
        compared.filter(columns::contains).findFirst().ifPresent(column -> {
            throw new ForbiddenException("read " + column + " in every row; join with ON instead");
        });
    }

    public static ForbiddenException refusal(String column) {
        return new ForbiddenException(
                "read " + column + " in every row that the statement uses; leave the others out with WHERE");
    }

    /** What a hidden cell holds in the rows that the query reads. */
    Value standIn() {
        return columns.isEmpty() ? Value.NULL : MARK;
    }

    Term read(SqlParser.ReferenceContext reference, Term cell, Program program) {
        return mayBeHidden(reference) && (filterOf(reference) == null || unsent.contains(lowerCase(reference.column)))
                ? unlessHidden(Syntax.unquoted(reference.column), cell, program)
                : cell;
    }

    Scope.Column ofStar(SqlParser.SelectContext select, Scope.Column column, Program program) {
        return columns.contains(column.name()) && !isWholeStatement(select)
                ? new Scope.Column(column.name(), unlessHidden(column.name(), column.term(), program))
                : column;
    }

    private Term unlessHidden(String name, Term cell, Program program) {
        return program.call("readable " + name, cell.type(), List.of(cell), values -> {
            if (values[0].equals(MARK)) {
                throw unsent.contains(name.toLowerCase(Locale.ROOT))
                        ? new ForbiddenException("read " + name + ", which this laptop is not sent")
                        : refusal(name);
            }
            return values[0];
        });
    }

    Term tested(SqlParser.PredicateContext predicate, Term test, Expressions expressions) {
        if (columns.isEmpty()) {
            return test;
        }
        String areReadable = Trees.findAllRuleNodes(predicate, SqlParser.RULE_operand).stream()
                .flatMap(operand -> operand instanceof SqlParser.ReferenceContext reference
                                && mayBeHidden(reference)
                                && predicate.equals(filterOf(reference))
                        ? Stream.of(expressions.term(reference).sql() + " IS NOT " + Cells.literal(MARK))
                        : Stream.empty())
                .distinct()
                .collect(joining(" AND "));
        return areReadable.isEmpty()
                ? test
                : Term.condition("CASE WHEN " + areReadable + " THEN " + test.sql() + " END", test.doubts());
    }

    private boolean mayBeHidden(SqlParser.ReferenceContext reference) {
        return columns.contains(lowerCase(reference.column));
    }

    /** The outermost test round a reference in the statement's own WHERE, unless something there puts a value in the place of a NULL. */
    private static SqlParser.@Nullable PredicateContext filterOf(SqlParser.ReferenceContext reference) {
        SqlParser.PredicateContext outermost = null;
        for (ParseTree part = reference;
                !(part instanceof SqlParser.QueryContext) && !isChoice(part);
                part = part.getParent()) {
            if (part instanceof SqlParser.PredicateContext predicate
                    && (predicate.test() != null || !(predicate.operand() instanceof SqlParser.TupleContext))) {
                outermost = predicate;
            }
            if (part.getParent() instanceof SqlParser.SelectContext select
                    && part.equals(select.where)
                    && isWholeStatement(select)) {
                return outermost;
            }
        }
        return null;
    }

    private static boolean isChoice(ParseTree part) {
        return part instanceof SqlParser.CaseContext
                || (part instanceof SqlParser.CallContext call
                        && Set.of("coalesce", "ifnull", "nullif").contains(lowerCase(call.name())));
    }

    /** A row that any other SELECT leaves out may add one to the answer, as under NOT IN or EXCEPT. */
    private static boolean isWholeStatement(ParseTree select) {
        return select.getParent() instanceof SqlParser.QueryContext query
                && Trees.getAncestors(query).stream().noneMatch(SqlParser.QueryContext.class::isInstance);
    }

    private static String lowerCase(ParseTree name) {
        return Syntax.unquoted(name).toLowerCase(Locale.ROOT);
    }
}
