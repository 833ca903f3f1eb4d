package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.jspecify.annotations.Nullable;

/** Where placeholders can come to stand, and which columns name the rows whose ids are invented. */
final class Unknowns {
    private final Numbers numbers;
    /** By table. */
    private final Map<Integer, List<Integer>> namings = new HashMap<>();
    /** The places that can hold a placeholder which may get bound. */
    private final Set<Integer> unknowns = new HashSet<>();

    Unknowns(Numbers numbers, List<Target> targets) {
        this.numbers = numbers;
        int known;
        do {
            known = namings.size() + unknowns.size();
            targets.forEach(this::findNaming);
            targets.forEach(this::findUnknowns);
            IntStream.range(0, numbers.tableCount())
                    .filter(id -> numbers.table(id) != null)
                    .forEach(this::spreadUnknowns);
        } while (known < namings.size() + unknowns.size());
        nameParents(targets);
    }

    /** The mapping that invents a table's ids decides, and tables that copy those ids follow. */
    private void findNaming(Target target) {
        Table table = target.atom.table();
        if (table.key().size() != 1
                || namings.containsKey(target.table)
                || !(Atoms.term(target.atom, table.key().getFirst()) instanceof Variable(int id))) {
            return;
        }
        Rule rule = target.rule;
        Atom anchor = rule.body.get(target.anchor);
        List<Integer> theirs = namings.get(rule.tables[target.anchor]);
        if (!rule.bound.contains(id) && !rule.naming(id).isEmpty() && target.atom.equals(rule.owner(id))) {
            namings.put(target.table, rule.naming(id));
        } else if (theirs != null && Rule.keyOf(anchor).contains(id)) {
            table.uniques().stream()
                    .filter(unique -> Rule.variables(target.atom, unique).equals(Rule.variables(anchor, theirs)))
                    .forEach(unique -> namings.putIfAbsent(target.table, unique));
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
                namings.putIfAbsent(id, table.uniques().getFirst());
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
                unknowns.add(Places.of(target.table, c));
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
                List<Integer> ends = List.of(
                        Places.of(table, key.columns().get(i)),
                        Places.of(
                                numbers.table(peer.name(), key.parent()),
                                key.parentColumns().get(i)));
                if (!Collections.disjoint(unknowns, ends)
                        || (mayBeInvented
                                && child.columns().get(key.columns().get(i)).notNull())) {
                    unknowns.addAll(ends);
                }
            }
        }
    }

    @Nullable
    List<Integer> naming(int table) {
        return namings.get(table);
    }

    boolean mayBeUnknown(int table, int column) {
        return unknowns.contains(Places.of(table, column));
    }
}
