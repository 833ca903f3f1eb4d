package org.crosswalk.core.oldnames;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.jspecify.annotations.Nullable;

/** Turns the head terms of one mapping into {@link Formula}s, and so decides what each invented variable is named by. */
final class Inventor {
    /**
     * An invented key that no UNIQUE rule names.
     *
     * @param copied for each slot that the new row copies, the column that it goes to
     */
    record Key(Body body, PeerTable table, int column, Formula.Invented byKeys, Map<Integer, Integer> copied) {}

    private record Place(Mapping.Atom atom, int column) {
        int keySize() {
            return atom.table().key().size();
        }

        boolean isKey() {
            return atom.table().key().contains(column);
        }
    }

    private final Mapping mapping;
    private final Body body;
    private final Function<Key, Formula> renaming;
    private final Map<Integer, Formula> invented = new HashMap<>();
    private final Set<Integer> underWay = new HashSet<>();

    /** @param renaming lets the network as a whole rename an id that is named by the keys of body rows */
    Inventor(Mapping mapping, Body body, Function<Key, Formula> renaming) {
        this.mapping = mapping;
        this.body = body;
        this.renaming = renaming;
    }

    PeerTable table(Mapping.Atom atom) {
        return new PeerTable(mapping.target(), atom.table());
    }

    Formula formula(Mapping.Atom atom, Mapping.Term term) {
        if (term.value() instanceof Expression.Variable(int slot) && !body.binds(slot)) {
            Formula known = invented.get(slot);
            if (known == null) {
                underWay.add(slot);
                known = invent(slot);
                underWay.remove(slot);
                invented.put(slot, known);
            }
            return known;
        }
        PeerTable table = table(atom);
        return new Formula.Computed(term.value(), table.type(term.column()), table.role(term.column()));
    }

    /** Where the head has a variable, its home first. */
    private List<Place> places(int slot) {
        return mapping.head().stream()
                .flatMap(atom -> atom.terms().stream()
                        .filter(term -> term.value().equals(new Expression.Variable(slot)))
                        .map(term -> new Place(atom, term.column())))
                .sorted(Comparator.comparing((Place place) -> !place.isKey()).thenComparingInt(Place::keySize))
                .toList();
    }

    private Formula invent(int slot) {
        List<Place> places = places(slot);
        Place home = places.getFirst();
        PeerTable table = table(home.atom());
        for (List<Integer> unique : home.isKey() ? table.table().uniques() : List.<List<Integer>>of()) {
            List<Formula> values = given(home.atom(), unique);
            if (values != null && isNeverNull(table.table(), unique, values)) {
                return new Formula.Invented(Hasher.Sort.NAMED, table.role(home.column(), unique), values);
            }
        }
        List<Integer> described = home.isKey() ? bodySlots(List.of(home.atom())) : List.of();
        for (Place place : described.isEmpty() ? places : List.<Place>of()) {
            List<Formula> key = given(place.atom(), place.atom().table().key());
            if (key != null) {
                return Formula.ofCell(table(place.atom()), place.column(), key, places.size() > 1);
            }
        }
        List<Formula> keys =
                body.keysThatDetermine(described.isEmpty() ? bodySlots(mapping.head()) : slotsAround(slot));
        long role = OldIds.role(mapping.name() + "." + mapping.variables().get(slot) + "." + slot);
        Formula.Invented byKeys = new Formula.Invented(Hasher.Sort.LINKED, role, keys);
        return home.isKey() ? renaming.apply(new Key(body, table, home.column(), byKeys, copied(home.atom()))) : byKeys;
    }

    /**
     * The body slots of all head rows that unknowns tie to this one. Matches that differ in any of them need not mean the same
     * thing, as two pupils of one school need not have one tutor.
     */
    private List<Integer> slotsAround(int unknown) {
        Set<Integer> seen = new LinkedHashSet<>(List.of(unknown));
        for (Queue<Integer> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            places(open.remove()).stream()
                    .flatMap(place -> place.atom().terms().stream())
                    .flatMap(term -> term.value().slots().stream())
                    .flatMap(slot -> standIns(slot).stream())
                    .filter(slot -> seen.add(slot) && !body.binds(slot))
                    .forEach(open::add);
        }
        return seen.stream().filter(body::binds).toList();
    }

    /** An id that a UNIQUE rule names by body values is no unknown, and stands for those. Any other slot stands for itself. */
    private List<Integer> standIns(int slot) {
        if (body.binds(slot) || underWay.contains(slot)) {
            return List.of(slot);
        }
        Place home = places(slot).getFirst();
        underWay.add(slot);
        List<Integer> standIns = (home.isKey() ? home.atom().table().uniques() : List.<List<Integer>>of())
                .stream()
                        .filter(unique -> home.atom().terms().stream()
                                .map(Mapping.Term::column)
                                .toList()
                                .containsAll(unique))
                        .map(unique -> home.atom().terms().stream()
                                .filter(term -> unique.contains(term.column()))
                                .flatMap(term -> term.value().slots().stream())
                                .flatMap(each -> standIns(each).stream())
                                .toList())
                        .filter(slots -> slots.stream().allMatch(body::binds))
                        .findFirst()
                        .orElse(List.of(slot));
        underWay.remove(slot);
        return standIns;
    }

    /** The terms of these columns, or null if one is missing or rests on the variable that is being named. */
    private @Nullable List<Formula> given(Mapping.Atom atom, List<Integer> columns) {
        List<Formula> terms = new ArrayList<>();
        for (int column : columns) {
            Mapping.Term term = atom.terms().stream()
                    .filter(t -> t.column() == column)
                    .findFirst()
                    .orElse(null);
            if (term == null || term.value().slots().stream().anyMatch(underWay::contains)) {
                return null;
            }
            terms.add(formula(atom, term));
        }
        return terms;
    }

    private boolean isNeverNull(Table table, List<Integer> columns, List<Formula> values) {
        return IntStream.range(0, columns.size())
                .allMatch(i -> table.columns().get(columns.get(i)).notNull()
                        || values.get(i).slots().stream().noneMatch(body::mayBeNull));
    }

    private List<Integer> bodySlots(List<Mapping.Atom> atoms) {
        return atoms.stream()
                .flatMap(atom -> atom.terms().stream()
                        .filter(term -> term.value().slots().stream().noneMatch(underWay::contains))
                        .flatMap(term -> formula(atom, term).slots().stream()))
                .distinct()
                .toList();
    }

    private Map<Integer, Integer> copied(Mapping.Atom atom) {
        Map<Integer, Integer> copied = new HashMap<>();
        for (Mapping.Term term : atom.terms()) {
            if (term.value() instanceof Expression.Variable(int slot)) {
                copied.putIfAbsent(slot, term.column());
            }
        }
        return copied;
    }
}
