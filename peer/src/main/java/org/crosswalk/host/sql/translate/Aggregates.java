package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.SortableDecimal;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Translates one call of an aggregate or a window function, and hands any other call to {@link ScalarFunctions}. */
record Aggregates(Expressions expressions, SqlParser.CallContext call) {
    private static final Set<String> AGGREGATES =
            Set.of("count", "sum", "avg", "min", "max", "group_concat", "string_agg");

    Term translate() {
        String name = Syntax.unquoted(call.name()).toLowerCase(Locale.ROOT);
        if (!AGGREGATES.contains(name) || call.window() != null) {
            return translate(name);
        }
        List<Uses> levels =
                expressions.scope().levels().stream().map(Scope::uses).toList();
        List<Integer> marks = levels.stream().map(Uses::mark).toList();
        Term result = translate(name);
        // An aggregate belongs to the innermost SELECT whose columns it reads.
        int owner = IntStream.range(0, levels.size())
                .filter(i -> levels.get(i).mark() > marks.get(i))
                .findFirst()
                .orElse(0);
        levels.get(owner).aggregate(Syntax.source(call), result, marks.get(owner));
        return result;
    }

    private Term translate(String name) {
        List<Term> arguments = expressions.terms(call.exprs());
        return switch (name + "/" + (call.all == null ? arguments.size() : "*")) {
            case "count/*", "count/0", "count/1" -> Term.known(apply(name, arguments), SqlType.INTEGER);
            case "sum/1" -> sum(functions().number(arguments.getFirst()).orNull());
            case "avg/1" -> average(functions().number(arguments.getFirst()).orNull());
            // Placeholders sort last, so the least value is one only if all are. SQLite can then use an index.
            case "min/1" ->
                Term.open(apply(name, arguments), arguments.getFirst().type()).orNull();
            case "max/1" ->
                Term.known(
                        apply(name, List.of(arguments.getFirst().orNull())),
                        arguments.getFirst().type());
            case "group_concat/1", "group_concat/2", "string_agg/2" ->
                join(arguments.stream()
                        .map(term -> functions().text(term).orNull())
                        .toList());
            case "row_number/0", "rank/0", "dense_rank/0" -> Term.known(apply(name, arguments), SqlType.INTEGER);
            case "first_value/1", "last_value/1", "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" ->
                otherRow(name, arguments);
            default -> {
                Term result = functions().call(name, arguments);
                if (call.DISTINCT() != null || call.filter != null || call.window() != null || call.orderBy() != null) {
                    throw new StatementException(name + " is not an aggregate");
                }
                yield result;
            }
        };
    }

    private Term sum(Term number) {
        if (number.type().kind() != Kind.DECIMAL) {
            return Term.known(apply("sum", List.of(number)), number.type());
        }
        if (call.window() == null || (call.filter == null && hasItsOwnRow(call.window()))) {
            return Term.known(apply(Callbacks.SUM, List.of(number)), number.type());
        }
        // The driver crashes on a window function of ours whose first frame is empty, so SQLite gathers the frame.
        return expressions
                .program()
                .strict(
                        "frame sum",
                        number.type(),
                        List.of(concatenate(List.of(number))),
                        frame -> new Value.Decimal(
                                Arrays.stream(Values.plain(frame[0]).split(","))
                                        .map(cell -> SortableDecimal.decode(cell, 0))
                                        .reduce(BigDecimal.ZERO, BigDecimal::add)));
    }

    private static boolean hasItsOwnRow(SqlParser.WindowContext frame) {
        return frame.unit == null
                || (frame.bound(0).FOLLOWING() == null
                        && (frame.BETWEEN() == null || frame.bound(1).PRECEDING() == null));
    }

    private Term average(Term number) {
        return number.type().kind() == Kind.DECIMAL
                ? functions().binary("/", sum(number), Term.known(apply("count", List.of(number)), SqlType.INTEGER))
                : Term.known(apply("avg", List.of(number)), SqlType.REAL);
    }

    /** SQLite takes no separator with DISTINCT, and drops some in a frame with empty texts. So it only gathers those. */
    private Term join(List<Term> texts) {
        if (call.DISTINCT() == null && call.window() == null) {
            return concatenate(texts);
        }
        String separator = texts.size() > 1 ? texts.getLast().sql() : "','";
        Term pair = Term.known(
                "CASE WHEN %1$s IS NOT NULL THEN hex(%2$s) || ':' || hex(%1$s) END"
                        .formatted(texts.getFirst().sql(), separator),
                SqlType.TEXT);
        return expressions.program().strict("join", SqlType.TEXT, List.of(concatenate(List.of(pair))), gathered -> {
            String pairs = Values.plain(gathered[0]);
            String digits = pairs.substring(pairs.indexOf(':')).replace(":", "").replace(",", "");
            return new Value.Text(new String(HexFormat.of().parseHex(digits), StandardCharsets.UTF_8));
        });
    }

    private Term concatenate(List<Term> texts) {
        expressions.program().countBuffer();
        return Term.known(apply("group_concat", texts), SqlType.TEXT);
    }

    private Term otherRow(String name, List<Term> given) {
        List<Term> arguments = new ArrayList<>(given);
        String function = name;
        long distance = given.size() > 1 ? Literals.whole(given.get(1).constant(), "the distance of " + name) : 1;
        if (distance < 0) {
            // SQLite looks only one way.
            function = name.equals("lag") ? "lead" : "lag";
            arguments.set(1, Term.of(new Value.Int(-Math.max(distance, -Integer.MAX_VALUE))));
        }
        if (given.size() > 2) {
            List<Term> same = expressions.program().unify(List.of(given.getFirst(), given.getLast()));
            arguments.set(0, same.getFirst());
            arguments.set(2, same.getLast());
        }
        return Term.open(apply(function, arguments), arguments.getFirst().type());
    }

    private String apply(String function, List<Term> arguments) {
        return function + "(" + (call.DISTINCT() == null ? "" : "DISTINCT ") + Term.list(arguments)
                + expressions.orderBy(call.orderBy(), List.of()) + ")"
                + (call.filter == null ? "" : " FILTER (WHERE " + expressions.filter(call.filter) + ")")
                + (call.window() == null ? "" : " OVER (" + window(call.window()) + ")");
    }

    private String window(SqlParser.WindowContext window) {
        String partition = window.exprs() == null ? "" : "PARTITION BY " + Term.list(expressions.terms(window.exprs()));
        String sql = partition + expressions.orderBy(window.orderBy(), List.of());
        if (window.unit == null) {
            return sql;
        }
        if (window.RANGE() != null && window.bound().stream().anyMatch(bound -> bound.NUMBER() != null)) {
            throw new StatementException("a frame with a distance counts ROWS, not a RANGE");
        }
        return sql + " " + window.unit.getText() + (window.BETWEEN() == null ? " " : " BETWEEN ")
                + window.bound().stream()
                        .map(bound -> bound.start.getText() + " " + bound.stop.getText())
                        .collect(joining(" AND "));
    }

    private ScalarFunctions functions() {
        return new ScalarFunctions(expressions.program());
    }
}
