package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.jspecify.annotations.Nullable;

/** A table while its schema is being read. Its rules wait until all its columns are known. */
final class TableDraft {
    static final int MAX_COLUMNS = 1000;

    private final String firstName;
    private final int line;
    private final Problems problems;
    private final List<Table.Column> columns = new ArrayList<>();
    private final List<Runnable> rules = new ArrayList<>();
    private final Set<List<Integer>> uniques = new LinkedHashSet<>();
    private final Set<List<Integer>> indexes = new LinkedHashSet<>();
    private final List<Table.Check> checks = new ArrayList<>();
    private final List<Reference> references = new ArrayList<>();
    private final Map<Integer, Table.Generator> generators = new HashMap<>();

    private final Set<Table.ForeignKey> foreignKeys = new LinkedHashSet<>();
    private String name;
    private List<Integer> key = List.of();
    private boolean keyDeclared;
    private boolean hasAllColumns = true;

    TableDraft(String name, int line, Problems problems) {
        this.name = name;
        firstName = name;
        this.line = line;
        this.problems = problems;
    }

    /** One of the two is given. A mistake in a default or a rule goes to {@code details}. */
    void add(
            DefinitionParser.@Nullable ColumnDefinitionContext column,
            DefinitionParser.@Nullable TableConstraintContext constraint,
            Problems details) {
        if (column != null) {
            hasAllColumns &= problems.attempt(() -> addColumn(column, details));
        } else if (constraint != null) {
            keyDeclared |= constraint.PRIMARY() != null;
            DefinitionParser.ColumnListContext list = constraint.columnList();
            rules.add(
                    () -> details.attempt(() -> rule(constraint, list == null ? List.of() : positions(list), details)));
        }
    }

    private void addColumn(DefinitionParser.ColumnDefinitionContext tree, Problems details) {
        Table.Column column = ColumnReader.read(tree, details);
        if (names().contains(column.name())) {
            throw new Mistake(tree, "duplicate column " + column.name() + " in table " + name);
        }
        if (columns.size() == MAX_COLUMNS) {
            throw new Mistake(line, "a table may have " + MAX_COLUMNS + " columns");
        }
        List<Integer> position = List.of(columns.size());
        columns.add(column);

        details.attempt(() -> setGenerator(position.getFirst(), Generators.of(tree, column)));
        for (DefinitionParser.ColumnConstraintContext constraint : tree.columnConstraint()) {
            keyDeclared |= constraint.PRIMARY() != null;
            rules.add(() -> details.attempt(() -> rule(constraint, position, details)));
        }
    }

    private void setGenerator(int position, Table.@Nullable Generator generator) {
        if (generator != null) {
            generators.put(position, generator);
        }
        if (generator != null && generator.isInteger()) {
            forbidNull(position);
        }
    }

    private void forbidNull(int position) {
        Table.Column column = columns.get(position);
        columns.set(
                position,
                new Table.Column(column.name(), column.type(), true, column.defaultValue(), column.firstName()));
    }

    void readRules() {
        rules.forEach(Runnable::run);
        rules.clear();
        if (!keyDeclared) {
            keyDeclared = true;
            problems.add(new Mistake(line, "table " + name + " has no PRIMARY KEY; every table needs one"));
        }
    }

    /** A rule is written alike after a column and by itself, but for how it names its columns. */
    private void rule(ParserRuleContext tree, List<Integer> positions, Problems details) {
        var check = tree.getRuleContext(DefinitionParser.CheckContext.class, 0);
        var reference = tree.getRuleContext(DefinitionParser.ReferencesContext.class, 0);
        if (check != null) {
            Expression condition =
                    new ExpressionReader(this::column).read(check.expression()).expect(Kind.BOOLEAN);
            checks.add(new Table.Check(condition, Lexemes.source(check.expression())));
        } else if (reference != null) {
            references.add(new Reference(positions, reference, details));
        } else if (tree.getToken(DefinitionParser.UNIQUE, 0) != null) {
            uniques.add(positions);
        } else if (tree.getToken(DefinitionParser.PRIMARY, 0) != null) {
            setKey(tree, positions);
        }
    }

    private void setKey(ParserRuleContext tree, List<Integer> positions) {
        if (!key.isEmpty()) {
            throw new Mistake(
                    tree,
                    "table " + name + " has a second PRIMARY KEY; for a key of two columns, write PRIMARY KEY (a, b)");
        }
        key = positions;
        key.forEach(this::forbidNull);
    }

    void addIndex(List<Integer> positions, boolean unique) {
        (unique ? uniques : indexes).add(positions);
    }

    private Typed column(DefinitionParser.NameContext column) {
        int position = position(column);
        return new Typed(
                new Expression.Variable(position), columns.get(position).type().kind(), column);
    }

    List<Integer> positions(DefinitionParser.ColumnListContext list) {
        Set<Integer> positions = new LinkedHashSet<>();
        for (DefinitionParser.NameContext column : list.name()) {
            if (!positions.add(position(column))) {
                throw new Mistake(column, "column " + Lexemes.name(column) + " is listed twice");
            }
        }
        return List.copyOf(positions);
    }

    private int position(DefinitionParser.NameContext column) {
        int position = names().indexOf(Lexemes.name(column));
        if (position < 0) {
            throw Mistake.unknown(Lexemes.line(column), "column", Lexemes.name(column), " in table " + name, names());
        }
        return position;
    }

    private List<String> names() {
        return columns.stream().map(Table.Column::name).toList();
    }

    void rename(String other) {
        name = other;
    }

    /** Renames, drops or retypes a column. All earlier rules must have been read. */
    void changeColumn(DefinitionParser.ChangeTableContext tree) {
        int position = position(tree.column);
        Table.Column old = columns.get(position);
        if (tree.DROP() != null) {
            drop(position, tree);
        } else if (tree.typeName() != null) {
            Type type = TypeNames.type(tree.typeName());
            if (!type.isAtLeast(old.type())) {
                throw new Mistake(tree, "a type can only be widened, and " + type + " is not wider than " + old.type());
            }
            columns.set(
                    position,
                    new Table.Column(
                            old.name(), type, old.notNull(), type.fitOrKeep(old.defaultValue()), old.firstName()));
        } else if (names().contains(Lexemes.name(tree.newName))) {
            throw new Mistake(tree, "duplicate column " + Lexemes.name(tree.newName) + " in table " + name);
        } else {
            columns.set(
                    position,
                    new Table.Column(
                            Lexemes.name(tree.newName),
                            old.type(),
                            old.notNull(),
                            old.defaultValue(),
                            old.firstName()));
        }
    }

    /** As in PostgreSQL, the rules and indexes that name it go with it. */
    private void drop(int position, ParserRuleContext tree) {
        if (key.contains(position)) {
            throw new Mistake(
                    tree, "column " + columns.get(position).name() + " is in the PRIMARY KEY, so it cannot be dropped");
        }
        columns.set(position, columns.get(position).dropped());
        uniques.removeIf(unique -> unique.contains(position));
        indexes.removeIf(index -> index.contains(position));
        checks.removeIf(check -> check.condition().slots().contains(position));
        foreignKeys.removeIf(reference -> reference.columns().contains(position));
        generators.remove(position);
    }

    void addForeignKey(Table.ForeignKey reference) {
        foreignKeys.add(reference);
    }

    /** As it is stored. */
    Table build() {
        return new Table(
                firstName,
                List.copyOf(columns),
                key,
                uniques.stream().filter(unique -> !unique.equals(key)).toList(),
                List.copyOf(foreignKeys),
                List.copyOf(checks),
                List.copyOf(indexes),
                Map.copyOf(generators),
                name,
                null);
    }

    String name() {
        return name;
    }

    int line() {
        return line;
    }

    boolean hasAllColumns() {
        return hasAllColumns;
    }

    List<Reference> references() {
        return references;
    }
}
