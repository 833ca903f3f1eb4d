package org.crosswalk.host.definition;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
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
        String both = also == null
                ? condition
                : condition == null ? also.strip() : "(%s) AND (%s)".formatted(condition, also.strip());
        return (right.writes() ? "write " : "read ")
                + quoted(table.name())
                + columns
                + (both == null ? "" : " where " + both);
    }

    /** A keyword cannot stand bare in a list of columns. */
    private static String quoted(String name) {
        return name.matches("[a-z_]\\w*")
                        && new Statements().tokens(name, 1).getFirst().getType() == DefinitionLexer.WORD
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }
}
