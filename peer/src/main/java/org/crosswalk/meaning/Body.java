package org.crosswalk.meaning;

import java.util.*;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Table;
import org.crosswalk.value.Call;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Operator;

/** What keys and foreign keys say about the atoms of a mapping's body. Atoms go by their position. */
record Body(List<Atom> atoms, List<Expression> conditions) {
    static Set<Integer> slots(Atom atom, List<Integer> columns) {
        Set<Integer> slots = new TreeSet<>();
        columns.stream().map(column -> Head.term(atom, column)).filter(Objects::nonNull).forEach(term -> slots.addAll(term.slots()));
        return slots;
    }

    static boolean isReference(Table table, int column) {
        return table.foreignKeys().stream().anyMatch(key -> key.columns().contains(column));
    }

    static boolean givesAll(Atom atom, List<Integer> columns) {
        return columns.stream().allMatch(column -> Head.term(atom, column) != null);
    }

    static List<List<Integer>> keys(Table table) {
        List<List<Integer>> keys = new ArrayList<>(table.uniques());
        keys.addFirst(table.key());
        return keys;
    }

    IntStream positions() {
        return IntStream.range(0, atoms.size());
    }

    /** The two sides of each condition that is an equation. */
    List<List<Expression>> equations() {
        return conditions.stream().filter(test -> test instanceof Call call && call.operator() == Operator.EQUAL).map(Expression::operands).toList();
    }

    /** The atoms whose rows these variables decide, each with the variables that ask for it. */
    Map<Integer, Set<Integer>> decided(Set<Integer> variables) {
        Set<Integer> known = new HashSet<>(variables);
        Map<Integer, Set<Integer>> found = new LinkedHashMap<>();
        for (int a = 0; a < atoms.size(); a++) {
            Set<Integer> askers = found.containsKey(a) ? null : askers(atoms.get(a), known);
            if (askers != null) {
                found.put(a, askers);
                known.addAll(Head.slots(atoms.get(a)));
                a = -1;
            }
        }
        return found;
    }

    private Set<Integer> askers(Atom atom, Set<Integer> known) {
        for (List<Integer> key : keys(atom.table())) {
            Set<Integer> askers = new TreeSet<>();
            slots(atom, key).forEach(slot -> askers.addAll(known.contains(slot) ? List.of(slot) : equatedTo(slot)));
            if (givesAll(atom, key) && known.containsAll(askers)) {
                return askers;
            }
        }
        return null;
    }

    private List<Integer> equatedTo(int slot) {
        for (List<Expression> sides : equations()) {
            if (sides.contains(new Variable(slot))) {
                return sides.get(1 - sides.indexOf(new Variable(slot))).slots();
            }
        }
        return List.of(slot);
    }

    /** An atom, and those that its row decides. */
    Set<Integer> reach(int atom) {
        Set<Integer> reach = new TreeSet<>(decided(Head.slots(atoms.get(atom))).keySet());
        reach.add(atom);
        return reach;
    }

    /** The atoms that each decide all of these variables, the nearest first. */
    List<Integer> deciding(Set<Integer> variables) {
        List<Set<Integer>> reaches = positions().mapToObj(this::reach).toList();
        return positions().filter(a -> reaches.get(a).stream().flatMap(b -> Head.slots(atoms.get(b)).stream()).toList().containsAll(variables))
                .boxed().sorted(Comparator.comparing(a -> reaches.get(a).size())).toList();
    }

    /** The atom and column of a foreign key that leads to this atom's row, or null. */
    int[] referrer(int atom) {
        Atom parent = atoms.get(atom);
        for (int a = 0; a < atoms.size(); a++) {
            Atom child = atoms.get(a);
            for (Table.ForeignKey key : child.table().foreignKeys()) {
                if (a != atom && key.parent().equals(parent.table().name()) && givesAll(child, key.columns())
                        && IntStream.range(0, key.columns().size())
                                .allMatch(i -> Head.term(child, key.columns().get(i)).equals(Head.term(parent, key.parentColumns().get(i))))) {
                    return new int[] {a, key.columns().getFirst()};
                }
            }
        }
        return null;
    }
}
