package org.crosswalk.model.api;

import com.google.errorprone.annotations.CompileTimeConstant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** A message in which each stored value carries its column, so that it can be left out for a person who may not read that. */
public final class Phrase {
    /** What fills a {@code %s}. */
    public sealed interface Part {}

    /** What anybody may hear, such as the name of a peer, a table or a transaction. */
    public record Open(String text) implements Part {}

    /**
     * Some cells of a row, as in {@code student(id = 7)}.
     *
     * @param texts one for each of the columns
     * @param known these and any other cells of the row, which may be what gives somebody her right to read it
     */
    public record Quote(Table table, List<Integer> columns, List<String> texts, Map<Integer, Value> known)
            implements Part {
        public static Quote of(Table table, List<Integer> columns, List<Value> values) {
            Map<Integer, Value> known = new HashMap<>();
            for (int i = 0; i < columns.size(); i++) {
                known.put(columns.get(i), values.get(i));
            }
            return new Quote(table, columns, values.stream().map(Values::text).toList(), known);
        }

        public static Quote ofKey(Table table, List<Value> key) {
            return of(table, table.key(), key);
        }

        /** The same, where the whole row is known. */
        public Quote in(Value[] row) {
            Map<Integer, Value> all = new HashMap<>(known);
            for (int column = 0; column < row.length; column++) {
                all.putIfAbsent(column, row[column]);
            }
            return new Quote(table, columns, texts, all);
        }

        private String text(BiPredicate<Quote, Integer> mayRead) {
            List<String> cells = new ArrayList<>();
            for (int i = 0; i < columns.size(); i++) {
                if (mayRead.test(this, columns.get(i))) {
                    cells.add(table.columns().get(columns.get(i)).name() + " = " + texts.get(i));
                }
            }
            if (cells.size() < columns.size()) {
                cells.add("...");
            }
            return table.title() + "(" + String.join(", ", cells) + ")";
        }
    }

    private final String pattern;
    private final List<Part> parts;

    private Phrase(String pattern, List<Part> parts) {
        this.pattern = pattern;
        this.parts = parts;
    }

    /** The pattern is a constant, so no value can get into it. */
    public static Phrase of(@CompileTimeConstant String pattern, Part... parts) {
        return new Phrase(pattern, List.of(parts));
    }

    public Phrase respelled(UnaryOperator<String> spelling) {
        return new Phrase(
                pattern,
                parts.stream()
                        .<Part>map(part -> switch (part) {
                            case Open(String text) -> new Open(spelling.apply(text));
                            case Quote(var table, var columns, var texts, var known) ->
                                new Quote(
                                        table,
                                        columns,
                                        texts.stream().map(spelling).toList(),
                                        known);
                        })
                        .toList());
    }

    /** With only the columns of each quote that pass the test. */
    public String text(BiPredicate<Quote, Integer> mayRead) {
        return pattern.formatted(parts.stream()
                .map(part -> switch (part) {
                    case Open(String text) -> text;
                    case Quote quote -> quote.text(mayRead);
                })
                .toArray());
    }

    @Override
    public String toString() {
        return text((_, _) -> true);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Phrase phrase && pattern.equals(phrase.pattern) && parts.equals(phrase.parts);
    }

    @Override
    public int hashCode() {
        return pattern.hashCode();
    }
}
