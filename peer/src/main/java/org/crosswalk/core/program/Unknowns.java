package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.jspecify.annotations.Nullable;

/**
 * Where placeholders can come to stand, and which columns name the rows whose ids are invented. Both go by table.
 *
 * @param namings empty for a table whose ids have no names
 * @param columns those that can hold a placeholder which may get bound
 */
record Unknowns(Numbers numbers, List<List<Integer>> namings, List<BitSet> columns) {
    static Unknowns of(Numbers numbers, List<Target> targets) {
        Unknowns found = new Unknowns(numbers, numbers.forEachTable(ArrayList::new), numbers.forEachTable(BitSet::new));
        for (int known = -1; known < found.count(); ) {
            known = found.count();
            targets.forEach(found::findNaming);
            targets.forEach(found::findUnknowns);
            IntStream.range(0, numbers.tableCount())
                    .filter(id -> numbers.table(id) != null)
                    .forEach(found::spreadUnknowns);
        }
        found.nameParents(targets);
        return found;
    }

    private int count() {
        return namings.stream().mapToInt(List::size).sum()
                + columns.stream().mapToInt(BitSet::cardinality).sum();
    }

    private void nameIfNameless(int table, List<Integer> naming) {
        if (naming(table) == null) {
            namings.get(table).addAll(naming);
        }
    }

    /** The mapping that invents a table's ids decides, and tables that copy those ids follow. */
    private void findNaming(Target target) {
        Table table = target.atom.table();
        if (table.key().size() != 1
                || naming(target.table) != null
                || !(Atoms.term(target.atom, table.key().getFirst()) instanceof Variable(int id))) {
            return;
        }
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        List<Integer> theirs = naming(rule.tables[target.anchor]);
        if (!rule.bound.contains(id) && !rule.naming(id).isEmpty() && target.atom.equals(rule.owner(id))) {
            nameIfNameless(target.table, rule.naming(id));
        } else if (theirs != null && Rule.keyOf(anchor).contains(id)) {
            table.uniques().stream()
                    .filter(unique -> Rule.variables(target.atom, unique).equals(Rule.variables(anchor, theirs)))
                    .forEach(unique -> nameIfNameless(target.table, unique));
        }
    }

    /** A placeholder parent whose id no mapping invents is named by its table's first UNIQUE rule. */
    private void nameParents(List<Target> targets) {
        BitSet invented = new BitSet();
        targets.stream()
                .filter(target -> !target.rule.bound.containsAll(Rule.keyOf(target.atom)))
                .forEach(target -> invented.set(target.table));
        BitSet[] copies = Closures.byAnchors(numbers.tableCount(), targets);
        ((BitSet) invented.clone()).stream().forEach(table -> invented.or(copies[table]));
        for (int id = invented.nextClearBit(0); id < numbers.tableCount(); id = invented.nextClearBit(id + 1)) {
            Table table = numbers.table(id);
            if (table == null) {
                continue;
            }
            int key = table.key().getFirst();
            if (table.key().size() == 1
                    && mayBeUnknown(id, key)
                    && !Rule.isReference(table, key)
                    && !table.uniques().isEmpty()) {
                nameIfNameless(id, table.uniques().getFirst());
            }
        }
    }

    private void findUnknowns(Target target) {
        Rule rule = target.rule;
        Table table = target.atom.table();
        for (int c = 0; c < table.columns().size(); c++) {
            Expression term = Atoms.term(target.atom, c);
            boolean isUnknown = term == null
                    ? table.columns().get(c).notNull() && Rule.isReference(table, c)
                    : rule.isInvented(term)
                            || (term instanceof Variable(int slot)
                                    && mayBeUnknown(
                                            rule.tables[target.spots[slot].atom()], target.spots[slot].column()));
            if (isUnknown) {
                columns.get(target.table).set(c);
            }
        }
    }

    /** Both ends of a foreign key are alike, and a placeholder parent's own references are unknown. */
    private void spreadUnknowns(int table) {
        Peer peer = numbers.peerOfTable(table);
        Table child = requireNonNull(numbers.table(table));
        boolean mayBeInvented =
                child.key().size() == 1 && mayBeUnknown(table, child.key().getFirst());
        for (Table.ForeignKey key : child.foreignKeys()) {
            for (int i = 0; i < key.columns().size(); i++) {
                int column = key.columns().get(i);
                int parent = numbers.table(peer.name(), key.parent());
                if (mayBeUnknown(table, column)
                        || mayBeUnknown(parent, key.parentColumns().get(i))
                        || (mayBeInvented && child.columns().get(column).notNull())) {
                    columns.get(table).set(column);
                    columns.get(parent).set(key.parentColumns().get(i));
                }
            }
        }
    }

    @Nullable
    List<Integer> naming(int table) {
        return isTable(table) && !namings.get(table).isEmpty() ? namings.get(table) : null;
    }

    boolean mayBeUnknown(int table, int column) {
        return isTable(table) && columns.get(table).get(column);
    }

    private boolean isTable(int number) {
        return number >= 0 && number < columns.size();
    }
}
