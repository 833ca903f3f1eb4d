package org.crosswalk.host.definition;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Table.Action;

/** A foreign key as it was written, before its parent table is known. A mistake in it goes to its {@code problems}. */
record Reference(List<Integer> columns, DefinitionParser.ReferencesContext tree, Problems problems) {
    /** Gives nothing if it relies on the parent's primary key, and the lack of that has been reported. */
    void resolve(TableDraft childDraft, TableDraft parentDraft, Consumer<Table.ForeignKey> result) {
        Table child = childDraft.build();
        Table parent = parentDraft.build();
        List<Integer> named = tree.columnList() == null ? parent.key() : parentDraft.positions(tree.columnList());
        if (parent.key().isEmpty()) {
            return;
        }
        if (named.size() != columns.size()) {
            throw new Mistake(
                    tree,
                    "the foreign key has " + columns.size() + " column(s), but refers to " + named.size() + " of table "
                            + parent.title());
        }
        List<Integer> target = Stream.concat(Stream.of(parent.key()), parent.uniques().stream())
                .filter(unique -> Set.copyOf(unique).equals(Set.copyOf(named)))
                .findFirst()
                .orElseThrow(() -> new Mistake(
                        tree,
                        "a foreign key must refer to a PRIMARY KEY or to UNIQUE columns, and " + parent.title() + " "
                                + Lexemes.source(tree.columnList()) + " is neither"));
        List<Integer> ordered = target.stream()
                .map(column -> columns.get(named.indexOf(column)))
                .toList();
        for (int i = 0; i < target.size(); i++) {
            checkTypes(
                    child.columns().get(ordered.get(i)),
                    parent,
                    parent.columns().get(target.get(i)));
        }
        result.accept(new Table.ForeignKey(
                ordered, parent.name(), target, action(DefinitionParser.DELETE), action(DefinitionParser.UPDATE)));
    }

    /** Keys are matched by equality, and equal decimals have equal scales. */
    private void checkTypes(Table.Column from, Table parent, Table.Column to) {
        if (!from.type().storesLike(to.type())) {
            throw new Mistake(
                    tree,
                    "type mismatch: column " + from.name() + " is " + from.type() + ", but refers to " + parent.title()
                            + "." + to.name() + ", which is " + to.type());
        }
    }

    private Action action(int event) {
        var clauses = tree.referenceAction().stream()
                .filter(clause -> clause.getToken(event, 0) != null)
                .toList();
        if (clauses.size() > 1) {
            throw new Mistake(clauses.getLast(), "the foreign key has two actions for one event");
        }
        if (clauses.isEmpty()) {
            return Action.NO_ACTION;
        }
        return switch (clauses.getFirst().getStop().getType()) {
            case DefinitionParser.CASCADE -> Action.CASCADE;
            case DefinitionParser.RESTRICT -> Action.RESTRICT;
            case DefinitionParser.NULL -> Action.SET_NULL;
            case DefinitionParser.DEFAULT -> Action.SET_DEFAULT;
            default -> Action.NO_ACTION;
        };
    }
}
