package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;

/** Reads one schema.sql. Statements may come in any order, so it takes columns, then rules, then references. Only one that
 * renames, retypes or drops something has its place: all before it is read first. */
final class SchemaReader {
    private final Problems problems;
    private final Dump dump = new Dump();
    private final Map<String, TableDraft> drafts = new LinkedHashMap<>();
    private final Set<String> unreadable = new HashSet<>();
    private final List<DefinitionParser.AlterTableContext> alterations = new ArrayList<>();
    private final List<DefinitionParser.CreateIndexContext> indexes = new ArrayList<>();
    private final List<DefinitionParser.SchemaStatementContext> fromFirstChange = new ArrayList<>();
    private final Set<String> firstNames = new HashSet<>();
    private final Set<String> indexNames = new HashSet<>();

    private SchemaReader(Problems problems) {
        this.problems = problems;
    }

    static Schema read(String text, Statements statements, StatementParser parser, Problems problems) {
        SchemaReader reader = new SchemaReader(problems);
        int before = problems.count();
        statements.ofSchema(text, problems, statement -> reader.statement(statement, parser));
        reader.dump.drafts(statements, parser, problems).forEach(draft -> problems.attempt(() -> reader.add(draft)));
        if (reader.drafts.isEmpty() && problems.count() == before) {
            problems.add(new Mistake(1, "the schema has no CREATE TABLE statement with a PRIMARY KEY"));
        }
        return reader.finish();
    }

    private void statement(List<Token> statement, StatementParser parser) {
        if (dump.takes(statement)) {
            return;
        }
        DefinitionParser.SchemaStatementContext tree;
        try {
            tree = parser.parse(statement, DefinitionParser::schemaStatement);
        } catch (Mistake mistake) {
            statement.stream()
                    .takeWhile(token -> !token.getText().equals("("))
                    .forEach(token -> unreadable.add(Lexemes.unquoted(token).toLowerCase(Locale.ROOT)));
            throw mistake;
        }
        if (tree.changeTable() != null || !fromFirstChange.isEmpty()) {
            fromFirstChange.add(tree);
        } else {
            take(tree);
        }
    }

    private void take(DefinitionParser.SchemaStatementContext tree) {
        if (tree.changeTable() != null) {
            readPending();
            withTable(tree.changeTable().table, problems, draft -> change(tree.changeTable(), draft));
        } else if (tree.createTable() != null) {
            createTable(tree.createTable());
        } else if (tree.createIndex() != null) {
            indexes.add(tree.createIndex());
        } else {
            alterations.add(tree.alterTable());
        }
    }

    private void createTable(DefinitionParser.CreateTableContext tree) {
        TableDraft draft = new TableDraft(Lexemes.name(tree.name()), Lexemes.line(tree), problems);
        add(draft);
        tree.tableElement()
                .forEach(element -> draft.add(element.columnDefinition(), element.tableConstraint(), problems));
    }

    private void add(TableDraft draft) {
        TableDraft earlier = drafts.putIfAbsent(draft.name(), draft);
        if (earlier != null) {
            throw new Mistake(
                    draft.line(), "duplicate table " + draft.name() + ", first defined on line " + earlier.line());
        } else if (!firstNames.add(draft.name()) && !unreadable.contains(draft.name())) {
            throw new Mistake(
                    draft.line(),
                    "a table that has been renamed was created as " + draft.name()
                            + "; create this one under another name, and rename it");
        }
    }

    private void change(DefinitionParser.ChangeTableContext tree, TableDraft draft) {
        if (tree.column != null) {
            draft.changeColumn(tree);
            requireNoneRefersToDropped(draft.build(), tree);
        } else if (drafts.containsKey(Lexemes.name(tree.newName))) {
            throw new Mistake(tree, "duplicate table " + Lexemes.name(tree.newName));
        } else {
            List<TableDraft> all = List.copyOf(drafts.values());
            draft.rename(Lexemes.name(tree.newName));
            drafts.clear();
            all.forEach(each -> drafts.put(each.name(), each));
        }
    }

    private void requireNoneRefersToDropped(Table parent, DefinitionParser.ChangeTableContext tree) {
        for (TableDraft child : drafts.values()) {
            if (child.build().foreignKeys().stream()
                    .filter(key -> key.parent().equals(parent.name()))
                    .flatMap(key -> key.parentColumns().stream())
                    .anyMatch(column -> parent.columns().get(column).isDropped())) {
                throw new Mistake(
                        tree, "a foreign key of " + child.name() + " refers to that column, so it cannot be dropped");
            }
        }
    }

    private Schema finish() {
        fromFirstChange.forEach(tree -> problems.attempt(() -> take(tree)));
        readPending();
        return new Schema(Collections.unmodifiableSequencedMap(PresentTables.of(drafts.values())), unreadable, false);
    }

    private void readPending() {
        for (DefinitionParser.AlterTableContext tree : alterations) {
            withTable(
                    tree.name(),
                    problems,
                    draft -> draft.add(tree.columnDefinition(), tree.tableConstraint(), problems));
        }
        for (TableDraft draft : List.copyOf(drafts.values())) {
            if (draft.hasAllColumns()) {
                draft.readRules();
            } else {
                unreadable.add(draft.name());
                drafts.remove(draft.name());
            }
        }
        indexes.forEach(tree -> withTable(tree.table, problems, draft -> index(tree, draft)));

        for (TableDraft draft : drafts.values()) {

            for (Reference reference : draft.references()) {
                withTable(
                        reference.tree().name(),
                        reference.problems(),
                        parent -> reference.resolve(draft, parent, draft::addForeignKey));
            }
            draft.references().clear();
        }
        alterations.clear();
        indexes.clear();
    }

    private void index(DefinitionParser.CreateIndexContext tree, TableDraft draft) {
        if (tree.index != null && !indexNames.add(Lexemes.name(tree.index))) {
            throw new Mistake(tree, "duplicate index " + Lexemes.name(tree.index));
        }
        if (tree.UNIQUE() != null && tree.WHERE() != null) {
            throw new Mistake(tree, "a UNIQUE index cannot have a WHERE clause: it must cover every row");
        }
        draft.addIndex(draft.positions(tree.columnList()), tree.UNIQUE() != null);
    }

    private void withTable(DefinitionParser.NameContext table, Problems mistakes, Consumer<TableDraft> step) {
        mistakes.attempt(() -> {
            String name = Lexemes.name(table);
            TableDraft draft = drafts.get(name);
            if (draft != null) {
                step.accept(draft);
            } else if (!unreadable.contains(name)) {
                throw Mistake.unknown(Lexemes.line(table), "table", name, "", drafts.keySet());
            }
        });
    }
}
