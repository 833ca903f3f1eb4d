package org.crosswalk.host.definition;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosswalk.host.definition.Clause.Name;
import org.crosswalk.host.definition.DumpedTable.Column;
import org.crosswalk.host.definition.DumpedTypes.Dumped;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.jspecify.annotations.Nullable;

/**
 * Makes drafts of a dump's tables. Each column and rule is spelled as a schema would have it, and read as that would be. So nothing
 * is kept that a schema could not say, and a default or a rule in which the reader finds a mistake is named as left out.
 */
final class DumpTranslator {
    private final Collection<DumpedTable> tables;
    private final DumpedTypes types;
    private final Statements statements;
    private final StatementParser parser;
    private final Problems problems;
    private final LeftOutCounts tally;

    /** What the tables that are kept are called here. */
    private final Map<Name, String> names = new HashMap<>();

    DumpTranslator(
            Collection<DumpedTable> tables,
            DumpedTypes types,
            Statements statements,
            StatementParser parser,
            Problems problems,
            LeftOutCounts tally) {
        this.tables = tables;
        this.types = types;
        this.statements = statements;
        this.parser = parser;
        this.problems = problems;
        this.tally = tally;
    }

    List<TableDraft> drafts() {
        List<DumpedTable> kept = tables.stream().filter(this::isKept).toList();
        name(kept);
        return kept.stream().map(this::draft).toList();
    }

    private boolean isKept(DumpedTable table) {
        String obstacle = table.obstacle;
        if (obstacle == null && table.rules.key.isEmpty()) {
            obstacle = "it has no PRIMARY KEY that a peer can keep";
        } else if (obstacle == null
                && table.rules.key.stream()
                        .map(table.columns::get)
                        .anyMatch(column -> column != null && column.computed != null)) {
            obstacle = "its key is computed";
        }
        if (obstacle != null) {
            problems.omit(table.line, "table " + table.name + ": " + obstacle);
        }
        return obstacle == null;
    }

    /** Of tables with one name, that in the schema with the most tables keeps it. The others have their schema before it. */
    private void name(List<DumpedTable> kept) {
        Map<String, Long> sizes = kept.stream().collect(groupingBy(table -> table.name.schema(), counting()));
        Comparator<DumpedTable> bySize = Comparator.comparing(table -> sizes.getOrDefault(table.name.schema(), 0L));
        Map<String, DumpedTable> owners = new HashMap<>();
        for (DumpedTable table : kept.stream().sorted(bySize.reversed()).toList()) {
            String name = table.name.name();
            if (owners.putIfAbsent(name, table) != null) {
                name = table.name.schema() + "_" + name;
                tally.add("names that another schema has too, so that these are called", table.line, name);
            }
            names.put(table.name, name);
        }
    }

    private TableDraft draft(DumpedTable table) {
        TableDraft draft = new TableDraft(requireNonNull(names.get(table.name)), table.line, problems);
        Map<String, Dumped> columns = new LinkedHashMap<>();
        table.columns.forEach((name, column) -> {
            if (column.computed != null) {
                problems.omit(
                        column.line,
                        "column %s.%s: it is computed as %s".formatted(draft.name(), name, column.computed));
            } else if (problems.attempt(() -> addColumn(draft, name, column))) {
                columns.put(name, column.type);
            }
        });
        problems.attempt(() -> add(draft, table.line, "PRIMARY KEY " + list(table.rules.key), problems));
        columns.forEach((name, type) -> addRulesOfType(draft, name, type, columns));
        for (DumpedRules.Stated stated : table.rules.all()) {
            addRule(draft, stated.source().line(), stated.source().toString(), () -> spell(stated, draft, columns));
        }
        return draft;
    }

    private void addColumn(TableDraft draft, String name, Column column) {
        String whole = draft.name() + "." + name;
        if (column.type.loss() != null) {
            tally.add(column.type.loss(), column.line, whole);
        }
        String plain = Lexemes.quoted(name) + " " + column.type.type() + (column.notNull ? " NOT NULL " : " ")
                + column.identity;
        Clause byDefault = column.byDefault;
        if (byDefault == null) {
            add(draft, column.line, plain, problems);
            return;
        }
        Problems leniently = problems.leavingOut(byDefault.line(), whole + ": DEFAULT " + byDefault);
        DumpedExpression spelling = new DumpedExpression(types, Map.of(), null);
        if (!leniently.attempt(
                () -> add(draft, column.line, plain + " DEFAULT (" + spelling.spell(byDefault) + ")", leniently))) {
            add(draft, column.line, plain, problems);
        }
    }

    private void addRulesOfType(TableDraft draft, String column, Dumped type, Map<String, Dumped> columns) {
        if (type.labels() != null) {
            String check = "CHECK (%s IN (%s))".formatted(Lexemes.quoted(column), type.labels());
            addRule(draft, draft.line(), "the labels of " + column, () -> check);
        }
        for (Clause check : Iterables.concat(type.checks())) {
            addRule(
                    draft,
                    check.line(),
                    "CHECK (" + check + ") of " + column,
                    () -> "CHECK (" + new DumpedExpression(types, columns, column).spell(check) + ")");
        }
    }

    private void addRule(TableDraft draft, int line, String source, Supplier<@Nullable String> spelling) {
        Problems leniently = problems.leavingOut(line, draft.name() + ": " + source);
        leniently.attempt(() -> {
            String rule = spelling.get();
            if (rule != null) {
                add(draft, line, rule, leniently);
            }
        });
    }

    /** Null for an index, which is no constraint, and is added at once. */
    private @Nullable String spell(DumpedRules.Stated stated, TableDraft draft, Map<String, Dumped> columns) {
        int line = stated.source().line();
        return switch (stated.rule()) {
            case DumpedRules.Unique(var unique) -> "UNIQUE " + list(unique);
            case DumpedRules.Check(var condition, var _) ->
                "CHECK (" + new DumpedExpression(types, columns, null).spell(condition) + ")";
            case DumpedRules.ForeignKey(var from, var parent, var to, var actions) -> {
                String name = parent.isQualified() ? names.get(parent) : parent.name();
                if (name == null) {
                    throw new Mistake(line, parent + " is not among the tables");
                }
                yield "FOREIGN KEY %s REFERENCES %s %s %s"
                        .formatted(list(from), Lexemes.quoted(name), to.isEmpty() ? "" : list(to), actions);
            }
            case DumpedRules.Index(var indexed) -> {
                draft.addIndex(
                        draft.positions(
                                parser.parse(statements.tokens(list(indexed), line), DefinitionParser::columnList)),
                        false);
                yield null;
            }
            case DumpedRules.LeftOut(var reason) -> throw new Mistake(line, reason);
        };
    }

    /** Adds a column or a constraint. A mistake in a default or a rule goes to {@code details}, perhaps later. */
    private void add(TableDraft draft, int line, String element, Problems details) {
        DefinitionParser.AlterTableContext tree = parser.parse(
                        statements.tokens("ALTER TABLE t ADD " + element, line), DefinitionParser::schemaStatement)
                .alterTable();
        draft.add(tree.columnDefinition(), tree.tableConstraint(), details);
    }

    private static String list(List<String> columns) {
        return columns.stream().map(Lexemes::quoted).collect(joining(", ", "(", ")"));
    }
}
