package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The body of a rule. Every key column has a slot, and a constant is a slot that is bound from the start.
 *
 * @param constants for each slot its constant, or null
 */
public record Body(List<Atom> atoms, List<Expression> conditions, List<@Nullable Value> constants) {
    /** {@code key} gives the slots of the primary key, and {@code cells} the uses of other columns. */
    public record Atom(Relation relation, List<Integer> key, List<Use> cells) {
        public Stream<Integer> slots() {
            return Stream.concat(key.stream(), cells.stream().map(Use::slot));
        }

        /** The slot of a column, or -1. */
        public int slotOf(int column) {
            int position = relation.keyPosition(column);
            return position >= 0
                    ? key.get(position)
                    : cells.stream()
                            .filter(use -> use.column() == column)
                            .map(Use::slot)
                            .findFirst()
                            .orElse(-1);
        }

        /** Whether a foreign key of its table refers to the other atom's row. */
        boolean refersTo(Atom parent) {
            return relation.table().foreignKeys().stream()
                    .anyMatch(key -> key.parent().equals(parent.relation.table().name())
                            && key.columns().stream()
                                    .map(this::slotOf)
                                    .allMatch(used -> used >= 0 && parent.columnOf(used) >= 0));
        }

        /** The foreign keys by which the body joins it with the other atom, and which name one row of that by its key. */
        public Stream<Table.ForeignKey> keysTo(Atom parent) {
            return relation.table().foreignKeys().stream()
                    .filter(key -> key.parent().equals(parent.relation.table().name())
                            && key.parentColumns()
                                    .containsAll(parent.relation.table().key())
                            && key.columns().stream()
                                    .map(this::slotOf)
                                    .toList()
                                    .equals(key.parentColumns().stream()
                                            .map(parent::slotOf)
                                            .toList()));
        }

        /** The first column that has this slot, the key's before others, or -1. */
        public int columnOf(int slot) {
            int position = key.indexOf(slot);
            for (int i = 0; position < 0 && i < cells.size(); i++) {
                if (cells.get(i).slot() == slot) {
                    return cells.get(i).column();
                }
            }
            return position < 0 ? -1 : relation.table().key().get(position);
        }
    }

    public record Use(int column, int slot) {}

    static Body of(Mapping mapping, Catalogue catalogue) {
        List<@Nullable Value> constants = new ArrayList<>();
        mapping.variables().forEach(_ -> constants.add(null));
        List<Atom> atoms = new ArrayList<>();
        for (Mapping.Atom atom : mapping.body()) {
            Relation relation =
                    catalogue.relation(mapping.source(), atom.table().name());
            Integer[] key = new Integer[atom.table().key().size()];
            List<Use> cells = new ArrayList<>();
            for (Mapping.Term term : atom.terms()) {
                int slot = term.value() instanceof Expression.Variable(int variable)
                        ? variable
                        : add(constants, term.value().evaluate(new Value[0]));
                int position = relation.keyPosition(term.column());
                if (position >= 0) {
                    key[position] = slot;
                } else {
                    cells.add(new Use(term.column(), slot));
                }
            }
            Arrays.setAll(key, i -> key[i] == null ? add(constants, null) : key[i]);
            atoms.add(new Atom(relation, List.of(key), List.copyOf(cells)));
        }
        return new Body(List.copyOf(atoms), mapping.conditions(), constants);
    }

    /** One atom whose slots are the columns of the table, of which it uses the key. */
    static Body ofKey(Relation relation) {
        List<@Nullable Value> constants =
                Arrays.asList(new Value[relation.table().columns().size()]);
        return new Body(List.of(new Atom(relation, relation.table().key(), List.of())), List.of(), constants);
    }

    /** The same with one more slot, for what is recalled in the first key column of an atom. */
    Body withKeyCell(int index) {
        List<@Nullable Value> slots = new ArrayList<>(constants);
        Atom atom = atoms.get(index);
        Use use = new Use(atom.relation().table().key().getFirst(), add(slots, null));
        List<Atom> all = new ArrayList<>(atoms);
        all.set(
                index,
                new Atom(
                        atom.relation(),
                        atom.key(),
                        Stream.concat(atom.cells().stream(), Stream.of(use)).toList()));
        return new Body(List.copyOf(all), conditions, slots);
    }

    /** A slot has the type of the first column that binds it. Null for a variable that only the head has. */
    public @Nullable Type type(int slot) {
        for (Atom atom : atoms) {
            int column = atom.columnOf(slot);
            if (column >= 0) {
                return atom.relation().type(column);
            }
        }
        return null;
    }

    /** An atom, its parents and theirs, each after a child of it. */
    public List<Integer> withParents(int first, Predicate<Atom> isFollowed) {
        List<Integer> rows = new ArrayList<>(List.of(first));
        for (int i = 0; i < rows.size(); i++) {
            Atom child = atoms.get(rows.get(i));
            for (int atom = 0; atom < atoms.size(); atom++) {
                Atom parent = atoms.get(atom);
                if (!rows.contains(atom)
                        && isFollowed.test(parent)
                        && child.keysTo(parent).findAny().isPresent()) {
                    rows.add(atom);
                }
            }
        }
        return rows;
    }

    /** Whether a NULL in this slot fails a join or a constant. */
    public boolean isJoined(int slot) {
        int uses = 0;
        for (Atom atom : atoms) {
            uses += Collections.frequency(atom.key(), slot);
            for (Use use : atom.cells()) {
                uses += use.slot() == slot ? 1 : 0;
            }
        }
        return constants.get(slot) != null || uses > 1;
    }

    /** Whether a constant or a condition tests it. */
    boolean isFiltered(int slot) {
        return constants.get(slot) != null
                || conditions.stream().anyMatch(condition -> condition.slots().contains(slot));
    }

    /** The constants in an atom's key, by column. */
    Map<Integer, Value> keyConstants(Atom atom) {
        Map<Integer, Value> found = new HashMap<>();
        for (int slot : atom.key()) {
            Value constant = constants.get(slot);
            if (constant != null) {
                found.put(atom.columnOf(slot), constant);
            }
        }
        return found;
    }

    /** Whether a value of this slot has the same hash in all of its columns. */
    public boolean isSpeltAlike(int slot) {
        Type first = null;
        for (Atom atom : atoms) {
            int column = atom.columnOf(slot);
            if (column >= 0) {
                Type type = atom.relation().type(column);
                first = first == null ? type : first;
                if (!Subject.areSpeltAlike(type, first)) {
                    return false;
                }
            }
        }
        return true;
    }

    boolean mayBeNull(int slot) {
        return !isJoined(slot)
                && atoms.stream().anyMatch(atom -> {
                    int column = atom.columnOf(slot);
                    return column >= 0
                            && !atom.relation().table().columns().get(column).notNull();
                });
    }

    /** The slots that the given ones determine, through constants, keys and UNIQUE rules. */
    public BitSet closure(Collection<Integer> slots) {
        BitSet known = new BitSet();
        slots.forEach(known::set);
        for (int slot = 0; slot < constants.size(); slot++) {
            known.set(slot, known.get(slot) || constants.get(slot) != null);
        }
        for (int round = 0; round < atoms.size(); round++) {
            for (Atom atom : atoms) {
                if (determines(known, atom)) {
                    atom.slots().forEach(known::set);
                }
            }
        }
        return known;
    }

    /** Whether at most one row of the atom fits the known slots. */
    public static boolean determines(BitSet known, Atom atom) {
        return atom.key().stream().allMatch(known::get)
                || atom.relation().table().uniques().stream()
                        .anyMatch(unique -> unique.stream().map(atom::slotOf).allMatch(s -> s >= 0 && known.get(s)));
    }

    private static int add(List<@Nullable Value> constants, @Nullable Value constant) {
        constants.add(constant);
        return constants.size() - 1;
    }
}
