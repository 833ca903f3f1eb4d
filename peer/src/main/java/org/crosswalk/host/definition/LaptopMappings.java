package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionLexer;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;

/** Writes the mappings of a {@link Laptop}. A row goes only with its filtered parents, since it would be held without them. */
final class LaptopMappings {
    private final Peer campus;
    private final String laptop;
    private final Map<String, String> filters = new HashMap<>();

    /** The variables of the mapping that is being written. */
    private final Set<String> variables = new HashSet<>();

    LaptopMappings(Peer campus, String laptop, Map<String, String> filters) {
        this.campus = campus;
        this.laptop = laptop;
        filters.forEach((table, condition) -> this.filters.put(table(table).name(), condition));
    }

    String text() {
        StringBuilder text = new StringBuilder();
        for (Table table : campus.tables().values()) {
            variables.clear();
            List<String> row = row(table);
            String here = atom(campus.name(), table, row);
            String there = atom(laptop, table, row);
            List<String> body = new ArrayList<>(List.of(here));
            select(table, row, List.of(table.name()), body);
            text.append(mapping(laptop + "_gets_" + table.name(), String.join(",\n     ", body), there))
                    .append(mapping(laptop + "_sends_" + table.name(), there, here));
        }
        return text.toString().stripTrailing() + "\n";
    }

    private void select(Table table, List<String> row, List<String> path, List<String> body) {
        String filter = filters.get(table.name());
        if (filter != null) {
            body.add("(" + inVariables(filter, table, row) + ")");
        }
        for (Table.ForeignKey key : table.foreignKeys()) {
            Table parent = table(key.parent());
            if (!isFiltered(parent, new HashSet<>())) {
                continue;
            }
            if (path.contains(parent.name())) {
                throw new IllegalArgumentException(
                        "the rows of %s refer to each other, so a filter could part them".formatted(parent.name()));
            }
            List<String> parentRow = row(parent);
            for (int i = 0; i < key.columns().size(); i++) {
                parentRow.set(key.parentColumns().get(i), row.get(key.columns().get(i)));
            }
            body.add(atom(campus.name(), parent, parentRow));
            select(
                    parent,
                    parentRow,
                    Stream.concat(path.stream(), Stream.of(parent.name())).toList(),
                    body);
        }
    }

    private boolean isFiltered(Table table, Set<String> seen) {
        return seen.add(table.name())
                && (filters.containsKey(table.name())
                        || table.foreignKeys().stream().anyMatch(key -> isFiltered(table(key.parent()), seen)));
    }

    /** The condition with a variable in place of each column's name. */
    private static String inVariables(String condition, Table table, List<String> row) {
        DefinitionLexer lexer = new DefinitionLexer(CharStreams.fromString(condition));
        List<? extends Token> tokens = lexer.getAllTokens();
        List<String> words = new ArrayList<>();
        int depth = 0;
        for (int i = 0; i < tokens.size() && depth >= 0; i++) {
            Token token = tokens.get(i);
            Token next = i + 1 < tokens.size() ? tokens.get(i + 1) : null;
            boolean isName = token.getType() != DefinitionLexer.STRING
                    && (next == null || !(next.getText().equals("(") || next.getType() == DefinitionLexer.STRING));
            int column = isName ? table.position(Lexemes.unquoted(token)) : -1;
            words.add(column < 0 ? token.getText() : row.get(column));
            depth += token.getText().equals("(") ? 1 : token.getText().equals(")") ? -1 : 0;
        }
        if (depth != 0 || words.isEmpty()) {
            throw new IllegalArgumentException("the filter of " + table.name() + " is not a condition: " + condition);
        }
        return String.join(" ", words);
    }

    private List<String> row(Table table) {
        List<String> row = new ArrayList<>();
        for (Table.Column column : table.columns()) {
            String stem = (table.name() + "_" + column.name()).replaceAll("\\W|^\\d", "x");
            String variable = stem;
            for (int i = 2; !variables.add(variable); i++) {
                variable = stem + i;
            }
            row.add(variable);
        }
        return row;
    }

    private Table table(String name) {
        Table table = campus.tables().get(name.strip().toLowerCase(Locale.ROOT));
        if (table == null) {
            throw new IllegalArgumentException(campus.name() + " has no table " + name);
        }
        return table;
    }

    private static String mapping(String name, String body, String head) {
        return "mapping %s:\n     %s\n  -> %s.\n\n".formatted(quoted(name), body, head);
    }

    private static String atom(String peer, Table table, List<String> row) {
        List<String> terms = new ArrayList<>();
        for (int i = 0; i < row.size(); i++) {
            terms.add(quoted(table.columns().get(i).name()) + ": " + row.get(i));
        }
        return peer + "." + quoted(table.name()) + "(" + String.join(", ", terms) + ")";
    }

    private static String quoted(String name) {
        return name.matches("[a-z_]\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
