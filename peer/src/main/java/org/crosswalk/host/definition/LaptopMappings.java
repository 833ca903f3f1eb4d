package org.crosswalk.host.definition;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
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

/**
 * Writes the mappings of a {@link Laptop}. A row goes only with its filtered parents, since it would be held without them. It takes along the
 * other parents that it refers to, and no more of their tables.
 */
final class LaptopMappings {
    private final Peer campus;
    private final String laptop;
    private final Map<String, String> filters = new HashMap<>();

    private final Map<Table, Integer> waysUp = new HashMap<>();

    /** The variables of the mapping that is being written. */
    private final Set<String> variables = new HashSet<>();

    LaptopMappings(Peer campus, String laptop, Map<String, String> filters) {
        this.campus = campus;
        this.laptop = laptop;
        filters.forEach((table, condition) -> this.filters.put(table(table).name(), condition));
    }

    String text() {
        StringBuilder text = new StringBuilder();
        Set<Table> takenAlong = takenAlong();
        for (Table table : campus.tables().values()) {
            variables.clear();
            List<String> row = row(table);
            String here = atom(campus.name(), table, row);
            String there = atom(laptop, table, row);
            List<String> body = new ArrayList<>(List.of(here));
            select(table, row, List.of(table.name()), body);
            if (isSelected(table)
                    || (!takenAlong.contains(table) && Collections.disjoint(ancestors(table), takenAlong))) {
                text.append(mapping(laptop + "_gets_" + table.name(), body, there));
            }
            if (isSelected(table)) {
                addParents(table, row, body, takenAlong, text);
            }
            text.append(mapping(laptop + "_sends_" + table.name(), List.of(there), here));
        }
        return text.toString().stripTrailing() + "\n";
    }

    /** The tables of which only the rows go that others refer to. Those whose rows refer to each other go whole, and so do their parents. */
    private Set<Table> takenAlong() {
        Set<Table> parents = new HashSet<>();
        campus.tables().values().stream().filter(this::isSelected).forEach(table -> parents.addAll(ancestors(table)));
        parents.removeIf(this::isFiltered);
        for (Table parent : List.copyOf(parents)) {
            if (ancestors(parent).contains(parent)) {
                parents.removeAll(ancestors(parent));
            }
        }
        return parents;
    }

    /** One mapping for each way up from the rows that this body selects. */
    private void addParents(
            Table child, List<String> row, List<String> body, Set<Table> takenAlong, StringBuilder text) {
        for (Table.ForeignKey key : child.foreignKeys()) {
            Table parent = table(key.parent());
            if (takenAlong.contains(parent)) {
                List<String> parentRow = parentRow(key, row);
                List<String> joined = new ArrayList<>(body);
                joined.addFirst(atom(campus.name(), parent, parentRow));
                String name = laptop + "_needs_" + parent.name() + "_" + waysUp.merge(parent, 1, Integer::sum);
                text.append(mapping(name, joined, atom(laptop, parent, parentRow)));
                addParents(parent, parentRow, joined, takenAlong, text);
            }
        }
    }

    private void select(Table table, List<String> row, List<String> path, List<String> body) {
        String filter = filters.get(table.name());
        if (filter != null) {
            body.add("(" + inVariables(filter, table, row) + ")");
        }
        for (Table.ForeignKey key : table.foreignKeys()) {
            Table parent = table(key.parent());
            if (!isFiltered(parent)) {
                continue;
            }
            if (path.contains(parent.name())) {
                throw new IllegalArgumentException(
                        "the rows of %s refer to each other, so a filter could part them".formatted(parent.name()));
            }
            List<String> parentRow = parentRow(key, row);
            body.add(atom(campus.name(), parent, parentRow));
            select(
                    parent,
                    parentRow,
                    Stream.concat(path.stream(), Stream.of(parent.name())).toList(),
                    body);
        }
    }

    private List<String> parentRow(Table.ForeignKey key, List<String> childRow) {
        List<String> row = row(table(key.parent()));
        for (int i = 0; i < key.columns().size(); i++) {
            row.set(key.parentColumns().get(i), childRow.get(key.columns().get(i)));
        }
        return row;
    }

    private boolean isFiltered(Table table) {
        return filtersOver(table).findAny().isPresent();
    }

    /** A filter that only leaves a table out says nothing of what the laptop is for. */
    private boolean isSelected(Table table) {
        return isFiltered(table)
                && filtersOver(table).noneMatch(filter -> filter.strip().equalsIgnoreCase("FALSE"));
    }

    private Stream<String> filtersOver(Table table) {
        return Stream.concat(Stream.of(table), ancestors(table).stream())
                .flatMap(other -> Stream.ofNullable(filters.get(other.name())));
    }

    private Set<Table> ancestors(Table table) {
        return ImmutableSet.copyOf(Traverser.forGraph(this::parents).breadthFirst(parents(table)));
    }

    private List<Table> parents(Table table) {
        return table.foreignKeys().stream().map(key -> table(key.parent())).toList();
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

    private static String mapping(String name, List<String> body, String head) {
        return "mapping %s:\n     %s\n  -> %s.\n\n".formatted(quoted(name), String.join(",\n     ", body), head);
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
