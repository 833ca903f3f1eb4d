package org.crosswalk.core.oldnames;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression;

/** The body of a mapping, in which each key column and each constant has a slot too. */
final class Body {
    /** @param slots by column, the key's first */
    record Atom(PeerTable table, SequencedMap<Integer, Integer> slots) {
        List<Integer> key() {
            return slots.values().stream().limit(table.table().key().size()).toList();
        }

        private boolean isDeterminedBy(Set<Integer> known) {
            return Stream.concat(Stream.of(table.table().key()), table.table().uniques().stream())
                    .anyMatch(unique -> unique.stream().map(slots::get).allMatch(known::contains));
        }
    }

    /** A column that binds a slot. */
    record Source(int atom, PeerTable table, int column) {
        String name() {
            return table.name(column);
        }
    }

    private final List<Atom> atoms = new ArrayList<>();
    private final Set<Integer> constants = new HashSet<>();
    private int size;

    Body(Mapping mapping) {
        size = mapping.variables().size();
        for (Mapping.Atom atom : mapping.body()) {
            SequencedMap<Integer, Integer> slots = new LinkedHashMap<>();
            atom.table().key().forEach(column -> slots.put(column, size++));
            for (Mapping.Term term : atom.terms()) {
                if (term.value() instanceof Expression.Variable(int slot)) {
                    slots.put(term.column(), slot);
                } else {
                    constants.add(size);
                    slots.put(term.column(), size++);
                }
            }
            atoms.add(new Atom(new PeerTable(mapping.source(), atom.table()), slots));
        }
    }

    int size() {
        return size;
    }

    boolean binds(int slot) {
        return !sources(slot).isEmpty();
    }

    /** Of each atom, the first column that has this slot. */
    List<Source> sources(int slot) {
        return IntStream.range(0, atoms.size())
                .boxed()
                .flatMap(atom -> source(atom, slot).stream())
                .toList();
    }

    private Optional<Source> source(int atom, int slot) {
        return atoms.get(atom).slots.entrySet().stream()
                .filter(column -> column.getValue() == slot)
                .findFirst()
                .map(column -> new Source(atom, atoms.get(atom).table, column.getKey()));
    }

    boolean mayBeNull(int slot) {
        int uses = atoms.stream()
                .mapToInt(atom -> Collections.frequency(atom.slots.values(), slot))
                .sum();
        return uses == 1
                && sources(slot).stream()
                        .noneMatch(only ->
                                only.table.table().columns().get(only.column).notNull());
    }

    /** The keys of the rows that fix the wanted slots, and as little else as possible. */
    List<Formula> keysThatDetermine(List<Integer> wanted) {
        List<Atom> kept = new ArrayList<>(atoms);
        kept.sort(Comparator.comparingInt(atom -> -closure(atom.key()).size()));
        for (Atom atom : wanted.isEmpty() ? List.<Atom>of() : List.copyOf(kept)) {
            kept.remove(atom);
            if (!closure(kept.stream().flatMap(other -> other.key().stream()).toList())
                    .containsAll(wanted)) {
                kept.add(atom);
            }
        }
        return kept.stream()
                .flatMap(atom -> atom.key().stream()
                        .filter(slot -> !constants.contains(slot))
                        .map(slot -> Formula.copy(
                                slot,
                                atom.table.type(
                                        source(atoms.indexOf(atom), slot).orElseThrow().column))))
                .distinct()
                .toList();
    }

    /** The slots that the given ones determine, through constants, keys and UNIQUE rules. */
    private Set<Integer> closure(List<Integer> slots) {
        Set<Integer> known = new HashSet<>(slots);
        known.addAll(constants);
        for (int round = 0; round < atoms.size(); round++) {
            for (Atom atom : atoms) {
                if (atom.isDeterminedBy(known)) {
                    known.addAll(atom.slots.values());
                }
            }
        }
        return known;
    }
}
