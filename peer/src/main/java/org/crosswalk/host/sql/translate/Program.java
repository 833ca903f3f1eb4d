package org.crosswalk.host.sql.translate;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What the translation of one statement gathers beside its text: fresh names, and the computations that it calls. */
final class Program {
    private record Signature(String name, List<SqlType> parameters) {}

    /** CURRENT_TIMESTAMP is the same throughout a statement. */
    final LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);

    final Merging merging;

    final HiddenCells hidden;

    /** To be run before each computation, since one may take seconds. */
    final Runnable checkpoint;

    /** Of the query that is being translated, so far. */
    Expansion expansion = Expansion.NONE;

    private final List<Computation> computations = new ArrayList<>();
    private final Map<Signature, Integer> numbers = new HashMap<>();
    private int names;
    private int buffers;

    /** Takes the number of words in the user's text, and a check that throws once the statement is to be given up. */
    Program(int words, HiddenCells hidden, Runnable checkpoint) {
        this.hidden = hidden;
        merging = new Merging(words);
        this.checkpoint = checkpoint;
    }

    void expand(Expansion more) {
        expansion = expansion.and(more);
    }

    String freshName() {
        return "t" + names++;
    }

    /** A subquery's names end with it. With the same names, two equal subqueries have the same text. */
    Relation withLocalNames(Supplier<Relation> subquery) {
        int before = names;
        Relation rows = subquery.get();
        names = before;
        return rows;
    }

    Computation computation(int number) {
        return computations.get(number);
    }

    /** Notes one more place at which SQLite may keep a long value while the statement runs. */
    void countBuffer() {
        buffers++;
    }

    int buffers() {
        return buffers;
    }

    /** Applies a function of real values. Its name tells it from every other function. */
    Term strict(String name, SqlType type, List<Term> arguments, Function<Value[], Value> onRealValues) {
        return call(name, type, arguments, Computation.strict(name, onRealValues));
    }

    Term call(String name, SqlType type, List<Term> arguments, Function<Value[], Value> body) {
        if (arguments.stream().allMatch(argument -> argument.constant() != null)) {
            checkpoint.run();
            return Term.of(body.apply(arguments.stream().map(Term::constant).toArray(Value[]::new)), type);
        }
        if (type.kind() == Kind.TEXT) {
            countBuffer();
        }
        List<SqlType> parameters = arguments.stream().map(Term::type).toList();
        // With one number for equal calls, SQLite sees that a result column and a sort key are the same.
        int number = numbers.computeIfAbsent(new Signature(name, parameters), _ -> {
            computations.add(new Computation(parameters, body));
            return computations.size() - 1;
        });
        String sql = Callbacks.COMPUTE + "(" + number + ", " + Term.list(arguments) + ")";
        return arguments.stream().anyMatch(Term::mayBePlaceholder) ? Term.open(sql, type) : Term.known(sql, type);
    }

    /** A branch of a CASE that ends the query with this message if the column differs among the rows of a group. */
    String whenSeveral(String column, String message) {
        Term failure = call(message, SqlType.ANY, List.of(Term.known("count(*)", SqlType.INTEGER)), _ -> {
            throw new StatementException(message);
        });
        return " WHEN min(%1$s) IS NOT max(%1$s) OR count(%1$s) NOT IN (0, count(*)) THEN %2$s"
                .formatted(column, failure.sql());
    }

    /** The same values in a wider type. Unlike with a CAST, a placeholder stays itself. */
    Term widen(Term term, SqlType type) {
        Kind from = term.type().kind();
        Kind to = type.kind();
        if (to == null || from == null || from == to || (from == Kind.BOOLEAN && to == Kind.INTEGER)) {
            return new Term(term.sql(), type, term.form(), from == to ? term.constant() : widened(term), term.doubts());
        }
        return call("widen " + to, type, List.of(term), new Cast(new Expression.Variable(0), Type.of(to))::evaluate);
    }

    List<Term> widen(List<Term> terms, List<SqlType> types) {
        return IntStream.range(0, terms.size())
                .mapToObj(i -> widen(terms.get(i), types.get(i)))
                .toList();
    }

    /** The terms in their common type. A quoted constant takes the type of the others, as in {@code day > '2025-01-31'}. */
    List<Term> unify(List<Term> terms) {
        SqlType type = commonType(terms);
        return terms.stream().map(term -> widen(term, type)).toList();
    }

    static SqlType commonType(List<Term> terms) {
        SqlType type = SqlType.ANY;
        for (Term term : terms) {
            if (!(term.constant() instanceof Value.Text)) {
                type = type.with(term.type());
            }
        }
        for (Term term : terms) {
            if (term.constant() instanceof Value.Text(String text)) {
                type = type.with(Literals.typeBeside(text, type));
            }
        }
        return type;
    }

    private static @Nullable Value widened(Term term) {
        return term.constant() instanceof Value.Bool(boolean truth) ? new Value.Int(truth ? 1 : 0) : term.constant();
    }
}
