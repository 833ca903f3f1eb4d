package org.crosswalk.host.definition;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionLexer;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;

/**
 * Writes the mappings and rights of a {@link Laptop}. A row goes only with its filtered parents, since it would be held without them. It takes along the
 * other parents that it refers to, and no more of their tables.
 */
final class LaptopMappings {
    private static final int MOST_BODIES = 1_024;

    private final Peer campus;
    private final String laptop;
    private final Map<String, String> filters = new HashMap<>();

    private final List<Grant> grants;
    /** No filter was given, so the rights say which tables, columns and rows go. */
    private final boolean goesByRights;

    private final Map<Table, Integer> waysUp = new HashMap<>();

    /** The variables of the mapping that is being written. */
    private final Set<String> variables = new HashSet<>();

    LaptopMappings(Peer campus, String laptop, Map<String, String> filters, List<Grant> grants) {
        this.campus = campus;
        this.laptop = laptop;
        filters.forEach((table, condition) -> this.filters.put(table(table).name(), condition));
        this.grants = grants;
        goesByRights = filters.isEmpty() && !grants.isEmpty();
        for (Table table : goesByRights ? campus.tables().values() : List.<Table>of()) {
            if (!grants(table).isEmpty() && grants(table).stream().allMatch(grant -> grant.condition() != null)) {
                this.filters.put(
                        table.name(),
                        grants(table).stream().map(Grant::condition).distinct().collect(Collectors.joining(" OR ")));
            }
        }
    }

    private List<Grant> grants(Table table) {
        return grants.stream().filter(grant -> grant.table().equals(table)).toList();
    }

    /** Those that were given, within the filters. Or else to all that it gets, but not to add or delete a parent that is only taken along. */
    List<String> rights() {
        Set<Table> takenAlong = takenAlong();
        List<String> rights = new ArrayList<>();
        for (Table table : campus.tables().values()) {
            List<Grant> own = grants(table);
            if (grants.isEmpty()
                    && (takenAlong.contains(table) || goes(table, takenAlong))
                    && isFiltered(table) == isSelected(table)) {
                List<Integer> columns = allColumns(table).stream()
                        .filter(c -> !takenAlong.contains(table) || !table.key().contains(c))
                        .toList();
                own = columns.isEmpty() ? own : List.of(Grant.of(table, true, columns));
            } else if (own.isEmpty() && isFiltered(table) && isAboveAGrant(table)) {
                own = List.of(Grant.of(table, false, table.key()));
            }
            own.forEach(grant -> rights.add(grant.text(goesByRights ? null : filters.get(table.name()))));
        }
        return rights;
    }

    private boolean isAboveAGrant(Table table) {
        return grants.stream().anyMatch(grant -> ancestors(grant.table()).contains(table));
    }

    /** Whether it has a mapping of its own. */
    private boolean goes(Table table, Set<Table> takenAlong) {
        return isSelected(table)
                || (!takenAlong.contains(table)
                        && (goesByRights ? isAboveAGrant(table) : Collections.disjoint(ancestors(table), takenAlong)));
    }

    private static Set<Integer> allColumns(Table table) {
        return ContiguousSet.closedOpen(0, table.columns().size());
    }

    /** Whatever the rights say, a row needs its key, and the columns by which it and others refer to each other. */
    private Set<Integer> leastColumns(Table table) {
        Set<Integer> columns = new TreeSet<>(goesByRights ? table.key() : allColumns(table));
        references(table).forEach(key -> columns.addAll(key.columns()));
        campus.tables().values().stream()
                .filter(child -> !grants(child).isEmpty() || isAboveAGrant(child))
                .flatMap(child -> references(child).stream())
                .filter(key -> key.parent().equals(table.name()))
                .forEach(key -> columns.addAll(key.parentColumns()));
        return columns;
    }

    /** Each right has a mapping, since it may give other columns of other rows. */
    private String gets(Table table, List<String> row, List<String> body, int choice) {
        String name = laptop + "_gets_" + table.name() + (choice == 0 ? "" : "_null" + choice);
        List<Grant> own = goesByRights ? grants(table) : List.of();
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < own.size(); i++) {
            Set<Integer> columns = leastColumns(table);
            columns.addAll(own.get(i).right().columns());
            columns.addAll(own.get(i).right().condition().slots());
            List<String> narrowed = new ArrayList<>(body);
            if (own.size() > 1 && own.get(i).condition() instanceof String condition) {
                narrowed.add("(" + inVariables(condition, table, row) + ")");
            }
            text.append(mapping(i == 0 ? name : name + "_" + (i + 1), narrowed, atom(laptop, table, row, columns)));
        }
        return own.isEmpty() ? mapping(name, body, atom(laptop, table, row, leastColumns(table))) : text.toString();
    }

    String text() {
        StringBuilder text = new StringBuilder();
        Set<Table> takenAlong = takenAlong();
        for (Table table : campus.tables().values()) {
            variables.clear();
            List<String> row = row(table);
            String here = atom(campus.name(), table, row);
            String there = atom(laptop, table, row);
            List<List<String>> bodies = select(table, row, List.of(table.name()));
            for (int choice = 0; choice < bodies.size(); choice++) {
                List<String> body = joined(here, bodies.get(choice));
                if (goes(table, takenAlong)) {
                    text.append(gets(table, row, body, choice));
                }
                if (isSelected(table)) {
                    addParents(table, row, body, takenAlong, text);
                }
            }
            text.append(mapping(laptop + "_sends_" + table.name(), List.of(there), here));
        }
        return text.toString().stripTrailing() + "\n";
    }

    /** The tables of which only the rows go that others refer to. */
    private Set<Table> takenAlong() {
        Set<Table> parents = unselectedParents();
        parents.removeAll(wholeParents());
        return parents;
    }

    /** No mapping can follow a chain of references, so parents whose rows refer to each other go whole, and so do their own. */
    Set<Table> wholeParents() {
        Set<Table> parents = unselectedParents();
        return parents.stream()
                .filter(parent -> ancestors(parent).contains(parent))
                .flatMap(parent -> ancestors(parent).stream())
                .filter(parents::contains)
                .collect(Collectors.toSet());
    }

    private Set<Table> unselectedParents() {
        return campus.tables().values().stream()
                .filter(this::isSelected)
                .flatMap(table -> ancestors(table).stream())
                .filter(parent -> !isFiltered(parent) && !isSelected(parent))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** One mapping for each way up from the rows that this body selects. */
    private void addParents(
            Table child, List<String> row, List<String> body, Set<Table> takenAlong, StringBuilder text) {
        for (Table.ForeignKey key : references(child)) {
            Table parent = table(key.parent());
            if (takenAlong.contains(parent)) {
                List<String> parentRow = parentRow(key, row);
                List<String> joined = new ArrayList<>(body);
                joined.addFirst(atom(campus.name(), parent, parentRow));
                String name = laptop + "_needs_" + parent.name() + "_" + waysUp.merge(parent, 1, Integer::sum);
                text.append(mapping(name, joined, atom(laptop, parent, parentRow, leastColumns(parent))));
                addParents(parent, parentRow, joined, takenAlong, text);
            }
        }
    }

    /** What a row has to meet. There is a body for each choice of the references that are NULL, since such a one joins with no parent. */
    private List<List<String>> select(Table table, List<String> row, List<String> path) {
        List<List<List<String>>> parts = new ArrayList<>();
        if (filters.get(table.name()) instanceof String filter) {
            parts.add(List.of(List.of("(" + inVariables(filter, table, row) + ")")));
        }
        List<String> ofNoParent = new ArrayList<>();
        for (Table.ForeignKey key : references(table)) {
            Table parent = table(key.parent());
            if (!isFiltered(parent)) {
                continue;
            }
            if (path.contains(parent.name())) {
                throw new IllegalArgumentException(
                        "the rows of %s refer to each other, so a filter could part them".formatted(parent.name()));
            }
            List<String> parentRow = parentRow(key, row);
            List<List<String>> ways = new ArrayList<>();
            select(parent, parentRow, joined(parent.name(), path))
                    .forEach(above -> ways.add(joined(atom(campus.name(), parent, parentRow), above)));
            List<String> nulls = key.columns().stream()
                    .filter(c -> mayBeNull(table, c))
                    .map(c -> row.get(c) + " IS NULL")
                    .toList();
            if (!nulls.isEmpty()) {
                ofNoParent.add("(" + String.join(" OR ", nulls) + ")");
                ways.add(List.of(ofNoParent.getLast()));
            }
            parts.add(ways);
        }
        if (parts.stream().mapToDouble(List::size).reduce(1, (some, more) -> some * more) > MOST_BODIES) {
            throw new IllegalArgumentException(
                    "%s has so many references that may be NULL to limited tables that it would need over %d mappings"
                            .formatted(table.name(), MOST_BODIES));
        }
        // A row with no parent at all goes only by a right or a filter of its own.
        return Lists.cartesianProduct(parts).stream()
                .map(choice -> choice.stream().flatMap(List::stream).toList())
                .filter(body ->
                        body.isEmpty() || (goesByRights && !grants(table).isEmpty()) || !body.equals(ofNoParent))
                .toList();
    }

    private static List<String> joined(String first, List<String> rest) {
        return Stream.concat(Stream.of(first), rest.stream()).toList();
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
        return goesByRights
                ? !grants(table).isEmpty()
                : isFiltered(table)
                        && filtersOver(table).noneMatch(filter -> filter.strip().equalsIgnoreCase("FALSE"));
    }

    private Stream<String> filtersOver(Table table) {
        return Stream.concat(Stream.of(table), ancestors(table).stream())
                .flatMap(other -> Stream.ofNullable(filters.get(other.name())));
    }

    private Set<Table> ancestors(Table table) {
        return ImmutableSet.copyOf(Traverser.forGraph(this::parents).breadthFirst(parents(table)));
    }

    /** Without those that a table with no right can spare, and for which all of it would have to go, as for a student's mentor. */
    private List<Table.ForeignKey> references(Table table) {
        return table.foreignKeys().stream()
                .filter(key -> !goesByRights || !isSpared(table, key))
                .toList();
    }

    private boolean isSpared(Table table, Table.ForeignKey key) {
        if (!grants(table).isEmpty()
                || !key.columns().stream()
                        .allMatch(c -> mayBeNull(table, c)
                                && !table.columns().get(c).defaultValue().isReal())) {
            return false;
        }
        Set<String> above = ImmutableSet.copyOf(
                Traverser.<String>forGraph(name -> Lists.transform(table(name).foreignKeys(), Table.ForeignKey::parent))
                        .breadthFirst(key.parent()));
        return above.contains(table.name()) && Collections.disjoint(above, filters.keySet());
    }

    private static boolean mayBeNull(Table table, int column) {
        return !table.columns().get(column).notNull() && !table.key().contains(column);
    }

    private List<Table> parents(Table table) {
        return references(table).stream().map(key -> table(key.parent())).toList();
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
        return atom(peer, table, row, allColumns(table));
    }

    private static String atom(String peer, Table table, List<String> row, Set<Integer> columns) {
        List<String> terms = new ArrayList<>();
        for (int i : columns) {
            terms.add(quoted(table.columns().get(i).name()) + ": " + row.get(i));
        }
        return peer + "." + quoted(table.name()) + "(" + String.join(", ", terms) + ")";
    }

    private static String quoted(String name) {
        return name.matches("[a-z_]\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
