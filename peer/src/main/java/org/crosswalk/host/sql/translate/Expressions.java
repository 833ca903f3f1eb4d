package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlLexer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Translates the expressions of one scope, and gives each its type. */
record Expressions(Program program, Scope scope) {
    /** The condition of a WHERE or an ON. */
    String filter(SqlParser.ExprContext expr) {
        return new Conditions(this, true).condition(expr).sql();
    }

    Term term(SqlParser.ExprContext expr) {
        SqlParser.OperandContext operand = Syntax.bare(expr);
        return operand == null ? new Conditions(this, false).condition(expr) : term(operand);
    }

    List<Term> terms(SqlParser.@Nullable ExprsContext list) {
        return list == null ? List.of() : list.expr().stream().map(this::term).toList();
    }

    /** The terms of {@code (a, b)}, or the one term of anything else. */
    List<Term> row(SqlParser.OperandContext operand) {
        return operand instanceof SqlParser.TupleContext tuple ? terms(tuple.exprs()) : List.of(term(operand));
    }

    Term term(SqlParser.OperandContext operand) {
        int mark = scope.uses().mark();
        Value constant = Literals.constant(operand, program.now);
        return scope.uses().expression(constant == null ? computed(operand) : Term.of(constant), mark);
    }

    private Term computed(SqlParser.OperandContext operand) {
        ScalarFunctions functions = new ScalarFunctions(program);
        return switch (operand) {
            case SqlParser.ReferenceContext name ->
                program.hidden.read(
                        name,
                        scope.column(
                                name.qualifier == null ? null : Syntax.unquoted(name.qualifier),
                                Syntax.unquoted(name.column)),
                        program);
            case SqlParser.SignedContext signed ->
                functions.binary(signed.op.getText(), Term.of(new Value.Int(0)), term(signed.operand()));
            case SqlParser.BinaryContext binary ->
                functions.binary(binary.op.getText(), term(binary.operand(0)), term(binary.operand(1)));
            case SqlParser.CastContext cast ->
                functions.cast(
                        cast.expr() == null ? term(cast.operand()) : term(cast.expr()), Literals.type(cast.type()));
            case SqlParser.ExtractContext extract ->
                functions.extract(extract.name().getText(), term(extract.expr()));
            case SqlParser.ByDefaultContext _ ->
                throw new StatementException("DEFAULT can only stand for a whole value of an INSERT or an UPDATE");
            case SqlParser.CaseContext choice -> choice(choice);
            case SqlParser.CallContext call -> new Aggregates(this, call).translate();
            case SqlParser.ExistsContext exists -> exists(exists.query());
            case SqlParser.SubqueryContext subquery -> oneValue(subquery);
            default -> only(terms(((SqlParser.TupleContext) operand).exprs()), operand);
        };
    }

    /** SQLite drops a DISTINCT directly under EXISTS, although an OFFSET counts the rows that it leaves. */
    private Term exists(SqlParser.QueryContext query) {
        String rows = query(query).sql();
        return Term.condition(
                "EXISTS (" + (query.paging().offset == null ? rows : "SELECT 1 FROM (" + rows + ")") + ")", List.of());
    }

    /** SQLite would take the first of several rows. */
    private Term oneValue(SqlParser.SubqueryContext subquery) {
        Relation rows = query(subquery.query());
        SqlType type = only(rows.terms(), subquery).type();
        if (rows.tail().isEmpty()) {
            return Term.open("(" + rows.sql() + ")", type);
        }
        String column = Layout.column(0);
        String check = program.whenSeveral(
                column, "a subquery that stands for one value gives several; use IN, an aggregate or LIMIT 1");
        return Term.open("(SELECT CASE" + check + " ELSE min(" + column + ") END FROM (" + rows.sql() + "))", type);
    }

    Relation query(SqlParser.QueryContext query) {
        return program.withLocalNames(() -> new Queries(program, scope).query(query));
    }

    /** An ORDER BY clause, in which a bare name is first looked for among the result columns. */
    String orderBy(SqlParser.@Nullable OrderByContext order, List<Scope.Column> results) {
        if (order == null) {
            return "";
        }
        return order.ordering().stream()
                .map(ordering -> result(ordering.expr(), results)
                                .orElseGet(() -> termOrPosition(ordering.expr(), results))
                                .asKey()
                        + (ordering.DESC() == null ? "" : " DESC")
                        + (ordering.NULLS() == null ? "" : ordering.LAST() == null ? " NULLS FIRST" : " NULLS LAST"))
                .collect(joining(", ", " ORDER BY ", ""));
    }

    /** A bare name is first looked for among this SELECT's tables, and then among the result columns. */
    Term groupKey(SqlParser.ExprContext key, List<Scope.Column> results) {
        return result(key, scope.columnsOf(null))
                .or(() -> result(key, results))
                .orElseGet(() -> termOrPosition(key, results));
    }

    private Term termOrPosition(SqlParser.ExprContext key, List<Scope.Column> results) {
        Term term = term(key);
        if (results.isEmpty() || !(Syntax.unwrapped(key) instanceof SqlParser.ConstantContext constant)) {
            return term;
        }
        if (constant.start.getType() == SqlLexer.STRING) {
            throw new StatementException(Syntax.source(key) + " is a text; a column's name takes double quotes");
        }
        if (!(term.constant() instanceof Value.Int(long n))) {
            return term;
        }
        if (n < 1 || n > results.size()) {
            throw new StatementException("there is no result column number " + n);
        }
        return results.get((int) n - 1).term();
    }

    private static Optional<Term> result(SqlParser.ExprContext key, List<Scope.Column> results) {
        return Syntax.unwrapped(key) instanceof SqlParser.ReferenceContext name && name.qualifier == null
                ? Scope.find(results, Syntax.unquoted(name.column)).map(Scope.Column::term)
                : Optional.empty();
    }

    private Term choice(SqlParser.CaseContext choice) {
        List<Term> given = new ArrayList<>();
        choice.when().forEach(when -> given.add(term(when.expr(1))));
        given.add(choice.otherwise == null ? Term.of(Value.NULL) : term(choice.otherwise));
        List<Term> results = program.unify(given);
        SqlType type = results.getFirst().type();
        Conditions conditions = new Conditions(this, false);
        String name = Syntax.canonical(choice);
        TranslationLimit.spend(name.length());
        StringBuilder sql = new StringBuilder("CASE");
        for (int i = 0; i < choice.when().size(); i++) {
            SqlParser.ExprContext when = choice.when(i).expr(0);
            Term test = choice.subject == null
                    ? conditions.condition(when)
                    : conditions.compare(List.of(term(choice.subject)), "=", List.of(term(when)));
            sql.append(" WHEN " + test.sql() + " THEN " + results.get(i).sql());
            if (!test.doubts().isEmpty()) {
                // Going on to ELSE would turn an unknown grade into a fail. Without an ELSE the result is NULL, or
                // count(CASE WHEN grade > 5 THEN 1 END) would count it as a pass.
                Term unknown = unknown(name, test.doubts());
                sql.append(" WHEN " + test.sql() + " IS NULL AND " + unknown.sql() + " IS NOT NULL THEN ")
                        .append(Value.NULL.equals(results.getLast().constant()) ? "NULL" : unknown.sql());
            }
        }
        return Term.open(sql + " ELSE " + results.getLast().sql() + " END", type);
    }

    /** A placeholder if one of the terms is one, and else NULL. */
    private Term unknown(String name, List<Term> terms) {
        return program.call(
                name,
                SqlType.ANY,
                terms,
                values -> Arrays.stream(values).anyMatch(Value.Placeholder.class::isInstance)
                        ? Computation.derived(name, values)
                        : Value.NULL);
    }

    private static Term only(List<Term> terms, SqlParser.OperandContext where) {
        if (terms.size() != 1) {
            throw new StatementException(Syntax.source(where) + " has " + terms.size() + " columns where one belongs");
        }
        return terms.getFirst();
    }
}
