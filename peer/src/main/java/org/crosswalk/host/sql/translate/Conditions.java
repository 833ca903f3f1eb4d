package org.crosswalk.host.sql.translate;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.value.Like;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Translates conditions. A placeholder equals itself and differs from all else, as SQLite's blobs do. Every other test
 * of one is NULL, so that neither the test nor its negation lets the row through.
 *
 * @param filtering whether false and NULL have the same effect here, as at the top of a WHERE
 */
record Conditions(Expressions expressions, boolean filtering) {
    /** Of an expression that is written out several times, to spare a call. */
    private static final int MAX_REPEATED_CHARS = 250;

    /** Matching takes the product of two lengths, and the time limit cannot interrupt it. */
    private static final int MAX_PATTERN_CHARS = 1000;

    private static final Set<String> EQUALITIES = Set.of("=", "==", "<>", "!=", "IS", "IS NOT");

    Term condition(SqlParser.ExprContext expr) {
        Uses uses = expressions.scope().uses();
        int mark = uses.mark();
        Term condition = switch (expr) {
            case SqlParser.NotContext not -> not(exact().condition(not.expr()));
            case SqlParser.JunctionContext junction -> chain(junction);
            default -> {
                var predicate = (SqlParser.PredicateContext) expr;
                yield expressions.program().hidden.tested(predicate, predicate(predicate), expressions);
            }
        };
        return uses.expression(condition, mark);
    }

    /** All of {@code a OR b OR c} at once, so that its start is not copied for each further operand. */
    private Term chain(SqlParser.JunctionContext last) {
        List<SqlParser.ExprContext> operands = new ArrayList<>();
        SqlParser.ExprContext rest = last;
        while (rest instanceof SqlParser.JunctionContext link && link.op.getType() == last.op.getType()) {
            operands.add(link.expr(1));
            rest = link.expr(0);
        }
        operands.add(rest);
        return junction(
                last.op.getText(),
                operands.reversed().stream().map(this::condition).toList());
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
                        "AND",
                        List.of(
                                compare(subject, ">=", expressions.row(between.operand(0))),
                                compare(subject, "<=", expressions.row(between.operand(1)))));
            }
            case SqlParser.InQueryContext in -> inQuery(expressions.row(operand), expressions.query(in.query()));
            case SqlParser.InListContext in -> inList(expressions.row(operand), in);
            case SqlParser.LikeContext like -> like(expressions.term(operand), like);
            case SqlParser.IsContext is -> is(operand, is);
            case SqlParser.IsNullContext is ->
                compare(expressions.row(operand), is.ISNULL() == null ? "IS NOT" : "IS", List.of(Term.of(Value.NULL)));
            default -> Term.condition("typeof(" + expressions.term(operand).sql() + ") = 'blob'", List.of());
        };
    }

    private Term is(SqlParser.OperandContext operand, SqlParser.IsContext is) {
        List<Term> other = expressions.row(is.operand());
        boolean asksTruth =
                is.DISTINCT() == null && other.size() == 1 && other.getFirst().constant() instanceof Value.Bool;
        List<Term> subject = asksTruth ? List.of(truth(expressions.term(operand), operand)) : expressions.row(operand);
        return compare(subject, is.DISTINCT() == null ? "IS" : "IS NOT", other);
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
        List<Term> sought = expressions.program().widen(subject, types);
        StringJoiner list = new StringJoiner(", ");
        List<Term> tests = new ArrayList<>();
        for (List<Term> given : rows.subList(1, rows.size())) {
            String item = row(expressions.program().widen(given, types));
            if (subject.size() == 1 || given.stream().allMatch(term -> term.constant() != null)) {
                list.add(item);
            } else {
                // In a subquery, an aggregate or a window would be over the list.
                tests.add(Term.condition(row(sought) + " = " + item, List.of()));
            }
        }
        if (tests.isEmpty() || list.length() > 0) {
            // SQLite looks rows up in an index only if they come from a plain SELECT.
            String items = subject.size() > 1 && list.length() > 0
                    ? "SELECT * FROM " + Queries.listed(list.toString(), subject.size())
                    : list.toString();
            tests.addFirst(Term.condition(row(sought) + " IN (" + items + ")", List.of()));
        }
        return junction("OR", tests);
    }

    /** SQLite's LIKE and GLOB stop at a NUL, and take some characters for others. */
    private Term like(Term subject, SqlParser.LikeContext like) {
        ScalarFunctions functions = new ScalarFunctions(expressions.program());
        List<Term> sides = List.of(functions.text(subject), functions.text(expressions.term(like.operand())));
        String escape = like.STRING() == null ? "" : Syntax.unquoted(like.STRING());
        if (escape.codePoints().count() > 1) {
            throw new StatementException("an ESCAPE is one character");
        }
        Like matcher = new Like(escape.isEmpty() ? Like.NO_ESCAPE : escape.codePointAt(0), like.ILIKE() != null);
        Term matches = expressions.program().call(matcher.toString(), SqlType.BOOLEAN, sides, texts -> {
            if (!(texts[0] instanceof Value.Text(String text) && texts[1] instanceof Value.Text(String pattern))) {
                return Value.NULL;
            }
            if (pattern.length() > MAX_PATTERN_CHARS) {
                throw new StatementException("a pattern may have " + MAX_PATTERN_CHARS + " characters");
            }
            return new Value.Bool(matcher.matches(text, pattern));
        });
        String lacks = sides.getLast().constant() instanceof Value.Text(String pattern)
                ? lacks(sides.getFirst(), matcher.longestWord(pattern), matcher.ignoresCase())
                : null;
        return Term.condition(lacks == null ? matches.sql() : "iif(" + lacks + ", 0, " + matches.sql() + ")", sides);
    }

    /** Most rows lack a pattern's longest word, which SQLite sees several times as fast. It knows the case of ASCII only. */
    private static @Nullable String lacks(Term text, String word, boolean ignoresCase) {
        String quoted = Term.of(new Value.Text(word)).sql();
        if (!ignoresCase) {
            return text.form() == Term.Form.COLUMN ? "instr(" + text.orNull().sql() + ", " + quoted + ") = 0" : null;
        }
        return text.peek().length() <= MAX_REPEATED_CHARS && CharMatcher.ascii().matchesAllOf(word)
                ? "instr(lower(" + text.sql() + "), lower(" + quoted + ")) = 0 AND " + text.isAscii()
                : null;
    }

    private Conditions exact() {
        return new Conditions(expressions, false);
    }

    private static Term truth(Term term, SqlParser.OperandContext where) {
        if (!List.of(SqlType.BOOLEAN, SqlType.ANY).contains(term.type())) {
            throw new StatementException(Syntax.source(where) + " is not a condition");
        }
        return Term.condition(term.orNull().sql() + " <> 0", both(term.doubts(), List.of(term)));
    }

    private static Term not(Term condition) {
        return Term.condition("NOT " + condition.sql(), condition.doubts());
    }

    private static Term junction(String operator, List<Term> operands) {
        return operands.size() == 1
                ? operands.getFirst()
                : Term.condition(
                        balanced(operator, operands),
                        operands.stream()
                                .flatMap(operand -> operand.doubts().stream())
                                .toList());
    }

    /** As a balanced tree, since SQLite limits the depth of an expression. */
    private static String balanced(String operator, List<Term> operands) {
        int half = operands.size() / 2;
        return half == 0
                ? operands.getFirst().sql()
                : "(" + balanced(operator, operands.subList(0, half)) + " " + operator + " "
                        + balanced(operator, operands.subList(half, operands.size())) + ")";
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
