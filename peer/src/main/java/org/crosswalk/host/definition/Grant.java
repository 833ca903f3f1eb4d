package org.crosswalk.host.definition;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionLexer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** A right to one table, with its condition as it was written. The condition is null if it has none. */
record Grant(Table table, Right right, @Nullable String condition) {
    static Grant of(Table table, boolean writes, Collection<Integer> columns) {
        return new Grant(table, new Right(writes, Set.copyOf(columns), Right.ALWAYS), null);
    }

    /** As it is written, with one more condition if that is given. */
    String text(@Nullable String also) {
        String columns = right.columns().size() == table.columns().size()
                ? ""
                : right.columns().stream()
                        .sorted()
                        .map(c -> quoted(table.columns().get(c).name()))
                        .collect(Collectors.joining(", ", "(", ")"));
        List<String> all = Stream.of(condition, also)
                .filter(Objects::nonNull)
                .map(Grant::withoutComments)
                .toList();
        String both = all.size() == 2 ? "(%s) AND (%s)".formatted(all.toArray()) : Iterables.getFirst(all, null);
        return (right.writes() ? "write " : "read ")
                + quoted(table.name())
                + columns
                + (both == null ? "" : " where " + both);
    }

    /** A right is written on one line, where a comment would take the rest of it along. */
    private static String withoutComments(String condition) {
        StringBuilder text = new StringBuilder();
        int end = 0;
        for (Token token : new DefinitionLexer(CharStreams.fromString(condition)).getAllTokens()) {
            text.append(token.getStartIndex() > end ? " " : "").append(token.getText());
            end = token.getStopIndex() + 1;
        }
        return text.toString().strip();
    }

    /** A keyword cannot stand bare in a list of columns. */
    private static String quoted(String name) {
        return name.matches("[a-z_]\\w*")
                        && new Statements().tokens(name, 1).getFirst().getType() == DefinitionLexer.WORD
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }
}
