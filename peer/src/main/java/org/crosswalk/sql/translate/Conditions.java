package org.crosswalk.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.sql.layout.SqlType;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.crosswalk.value.Value;

/**
 * Translates conditions. A placeholder equals itself and differs from all else, as SQLite's blobs do. Every other test
 * of one is NULL, so that neither the test nor its negation lets the row through.
 *
 * @param filtering whether false and NULL have the same effect here, as at the top of a WHERE
 */
record Conditions(Expressions expressions, boolean filtering) {
    private static final Set<String> EQUALITIES = Set.of("=", "==", "<>", "!=", "IS", "IS NOT");

    Term condition(SqlParser.ExprContext expr) {
        return switch (expr) {
            case SqlParser.NotContext not -> not(exact().condition(not.expr()));
            case SqlParser.JunctionContext junction ->
                junction(condition(junction.expr(0)), junction.op.getText(), condition(junction.expr(1)));
            default -> predicate((SqlParser.PredicateContext) expr);
        };
    }

    Term compare(List<Term> leftRow, String operator, List<Term> rightRow) {
        List<SqlType> types = Queries.commonTypes(List.of(leftRow, rightRow));
        List<Term> left = expressions.program().widen(leftRow, types);
        List<Term> right = expressions.program().widen(rightRow, types);
        String plain = row(left) + " " + operator + " " + row(right);
        if (EQUALITIES.contains(operator)) {
            return Term.condition(plain, List.of());
        }
        List<Term> all = both(left, right);
        String guarded = row(orNull(left)) + " " + operator + " " + row(orNull(right));
        // The plain comparison adds nothing to the meaning, but it is what an index can answer.
        boolean indexable = filtering
                && (left.getFirst().form() == Term.Form.COLUMN
                        || right.getFirst().form() == Term.Form.COLUMN);
        return Term.condition(indexable ? plain + " AND " + guarded : guarded, all);
    }

    private Term predicate(SqlParser.PredicateContext predicate) {
        SqlParser.OperandContext subject = predicate.operand();
        if (predicate.test() == null) {
            return subject instanceof SqlParser.TupleContext tuple
                            && tuple.exprs().expr().size() == 1
                    ? condition(tuple.exprs().expr(0))
                    : truth(expressions.term(subject), subject);
        }
        boolean negated = predicate.test().getToken(SqlParser.NOT, 0) != null;
        return negated ? not(exact().test(subject, predicate.test())) : test(subject, predicate.test());
    }

    private Term test(SqlParser.OperandContext operand, SqlParser.TestContext test) {
        return switch (test) {
            case SqlParser.CompareContext compare ->
                compare(expressions.row(operand), compare.op.getText(), expressions.row(compare.operand()));
            case SqlParser.BetweenContext between -> {
                List<Term> subject = expressions.row(operand);
                yield junction(
                        compare(subject, ">=", expressions.row(between.operand(0))),
                        "AND",
                        compare(subject, "<=", expressions.row(between.operand(1))));
            }
            case SqlParser.InQueryContext in -> inQuery(expressions.row(operand), expressions.query(in.query()));
            case SqlParser.InListContext in -> inList(expressions.row(operand), in);
            case SqlParser.LikeContext like -> like(expressions.term(operand), like);
            case SqlParser.IsContext is ->
                compare(
                        expressions.row(operand),
                        is.DISTINCT() == null ? "IS" : "IS NOT",
                        expressions.row(is.operand()));
            default -> Term.condition("typeof(" + expressions.term(operand).sql() + ") = 'blob'", List.of());
        };
    }

    private Term inQuery(List<Term> subject, Relation rows) {
        List<SqlType> types = Queries.commonTypes(List.of(subject, rows.terms()));
        Program program = expressions.program();
        String query = rows.widened(types, program).sql();
        return Term.condition(row(program.widen(subject, types)) + " IN (" + query + ")", List.of());
    }

    private Term inList(List<Term> subject, SqlParser.InListContext in) {
        List<List<Term>> rows = new ArrayList<>(List.of(subject));
        for (SqlParser.ExprContext item : in.exprs() == null
                ? List.<SqlParser.ExprContext>of()
                : in.exprs().expr()) {
            SqlParser.OperandContext bare = Syntax.bare(item);
            rows.add(bare == null ? List.of(expressions.term(item)) : expressions.row(bare));
        }
        List<SqlType> types = Queries.commonTypes(rows);
        List<String> texts = rows.stream()
                .map(row -> row(expressions.program().widen(row, types)))
                .toList();
        String list = texts.stream().skip(1).collect(joining(", "));
        // SQLite looks rows up in an index only if they come from a plain SELECT.
        String items = subject.size() > 1 && !list.isEmpty() ? "SELECT * FROM (VALUES " + list + ")" : list;
        return Term.condition(texts.getFirst() + " IN (" + items + ")", List.of());
    }

    private Term like(Term subject, SqlParser.LikeContext like) {
        Functions functions = new Functions(expressions.program());
        List<Term> sides = Stream.of(subject, expressions.term(like.operand()))
                .map(functions::text)
                .map(side -> like.ILIKE() == null ? side : functions.call("lower", List.of(side)))
                .toList();
        String escape = like.STRING() == null ? "" : Syntax.unquoted(like.STRING());
        Term glob = expressions
                .program()
                .strict(
                        "glob " + escape,
                        SqlType.TEXT,
                        List.of(sides.getLast()),
                        pattern -> new Value.Text(glob(((Value.Text) pattern[0]).value(), escape)));
        return Term.condition(
                sides.getFirst().orNull().sql() + " GLOB " + glob.orNull().sql(), sides);
    }

    /** SQLite's LIKE ignores the case of some letters, and its GLOB of none. */
    private static String glob(String like, String escape) {
        StringBuilder glob = new StringBuilder();
        for (int i = 0; i < like.length(); i++) {
            boolean escaped = !escape.isEmpty() && like.startsWith(escape, i) && i + escape.length() < like.length();
            i += escaped ? escape.length() : 0;
            char c = like.charAt(i);
            if (!escaped && (c == '%' || c == '_')) {
                glob.append(c == '%' ? '*' : '?');
            } else {
                glob.append("*?[".indexOf(c) < 0 ? String.valueOf(c) : "[" + c + "]");
            }
        }
        return glob.toString();
    }

    private Conditions exact() {
        return new Conditions(expressions, false);
    }

    private static Term truth(Term term, SqlParser.OperandContext where) {
        if (!List.of(SqlType.BOOLEAN, SqlType.INTEGER, SqlType.ANY).contains(term.type())) {
            throw new StatementException(Syntax.source(where) + " is not a condition");
        }
        return Term.condition(term.orNull().sql() + " <> 0", both(term.doubts(), List.of(term)));
    }

    private static Term not(Term condition) {
        return Term.condition("NOT " + condition.sql(), condition.doubts());
    }

    private static Term junction(Term left, String operator, Term right) {
        return Term.condition(left.sql() + " " + operator + " " + right.sql(), both(left.doubts(), right.doubts()));
    }

    private static List<Term> both(List<Term> first, List<Term> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Term> orNull(List<Term> terms) {
        return terms.stream().map(Term::orNull).toList();
    }

    private static String row(List<Term> terms) {
        return "(" + Term.list(terms) + ")";
    }
}
