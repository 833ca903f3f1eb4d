package org.crosswalk.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.jspecify.annotations.Nullable;

/** Turns the head terms of one mapping into {@link Term}s, and so decides what each invented variable is named by. */
final class Inventor {
    /** Lets the network as a whole rename an id that is named by the keys of body rows. */
    interface Renaming {
        Term rename(Key key);
    }

    /**
     * An invented key that no UNIQUE rule names.
     *
     * @param copied for each slot that the new row copies, the column that it goes to
     */
    record Key(Body body, Relation relation, int column, Term.Invented term, Map<Integer, Integer> copied) {}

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
    private final Catalogue catalogue;
    private final Renaming renaming;
    private final Map<Integer, Term> invented = new HashMap<>();
    private final Set<Integer> underWay = new HashSet<>();

    Inventor(Mapping mapping, Body body, Catalogue catalogue, Renaming renaming) {
        this.mapping = mapping;
        this.body = body;
        this.catalogue = catalogue;
        this.renaming = renaming;
    }

    Relation relation(Mapping.Atom atom) {
        return catalogue.relation(mapping.target(), atom.table().name());
    }

    Term term(Mapping.Atom atom, Mapping.Term term) {
        if (term.value() instanceof Expression.Variable(int slot) && body.type(slot) == null) {
            Term known = invented.get(slot);
            if (known == null) {
                underWay.add(slot);
                known = invent(slot);
                underWay.remove(slot);
                invented.put(slot, known);
            }
            return known;
        }
        Relation relation = relation(atom);
        return new Term.Computed(term.value(), relation.type(term.column()), Ids.wide(relation.name(term.column())));
    }

    /** The placeholder of one cell, which is the same whichever mapping leaves that cell unknown. */
    static Term ofCell(Relation relation, int column, List<Term> key, boolean isShared) {
        boolean links = isShared
                || relation.table().foreignKeys().stream()
                        .anyMatch(fk -> fk.columns().contains(column));
        return new Term.Invented(links ? Names.Sort.LINKED : Names.Sort.LOOSE, Ids.wide(relation.name(column)), key);
    }

    /** Whether this column is the home of an invented variable, and not one that repeats it. */
    boolean invents(Relation relation, int column) {
        return IntStream.range(0, mapping.variables().size())
                .filter(slot -> body.type(slot) == null)
                .mapToObj(slot -> places(slot).getFirst())
                .anyMatch(
                        home -> home.column() == column && relation(home.atom()).equals(relation));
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

    private Term invent(int slot) {
        List<Place> places = places(slot);
        Place home = places.getFirst();
        Relation relation = relation(home.atom());
        for (List<Integer> unique : home.isKey() ? relation.table().uniques() : List.<List<Integer>>of()) {
            List<Term> values = given(home.atom(), unique);
            if (values != null && isNeverNull(relation.table(), unique, values)) {
                return new Term.Invented(
                        Names.Sort.NAMED, new Identifier(relation, home.column(), unique).role(), values);
            }
        }
        List<Integer> described = home.isKey() ? bodySlots(List.of(home.atom())) : List.of();
        for (Place place : described.isEmpty() ? places : List.<Place>of()) {
            List<Term> key = given(place.atom(), place.atom().table().key());
            if (key != null) {
                return ofCell(relation(place.atom()), place.column(), key, places.size() > 1);
            }
        }
        List<Term> keys = keysThatDetermine(described.isEmpty() ? bodySlots(mapping.head()) : slotsAround(slot));
        long role = Ids.wide(mapping.name() + "." + mapping.variables().get(slot) + "." + slot);
        Term.Invented term = new Term.Invented(Names.Sort.LINKED, role, keys);
        return home.isKey() ? renaming.rename(new Key(body, relation, home.column(), term, copied(home.atom()))) : term;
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
                    .filter(slot -> seen.add(slot) && body.type(slot) == null)
                    .forEach(open::add);
        }
        return seen.stream().filter(slot -> body.type(slot) != null).toList();
    }

    /** An id that a UNIQUE rule names by body values is no unknown, and stands for those. Any other slot stands for itself. */
    private List<Integer> standIns(int slot) {
        if (body.type(slot) != null || underWay.contains(slot)) {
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
                        .filter(slots -> slots.stream().allMatch(each -> body.type(each) != null))
                        .findFirst()
                        .orElse(List.of(slot));
        underWay.remove(slot);
        return standIns;
    }

    /** The terms of these columns, or null if one is missing or rests on the variable that is being named. */
    private @Nullable List<Term> given(Mapping.Atom atom, List<Integer> columns) {
        List<Term> terms = new ArrayList<>();
        for (int column : columns) {
            Mapping.Term term = atom.terms().stream()
                    .filter(t -> t.column() == column)
                    .findFirst()
                    .orElse(null);
            if (term == null || term.value().slots().stream().anyMatch(underWay::contains)) {
                return null;
            }
            terms.add(term(atom, term));
        }
        return terms;
    }

    private boolean isNeverNull(Table table, List<Integer> columns, List<Term> values) {
        return IntStream.range(0, columns.size())
                .allMatch(i -> table.columns().get(columns.get(i)).notNull()
                        || values.get(i).slots().stream().noneMatch(body::mayBeNull));
    }

    private List<Integer> bodySlots(List<Mapping.Atom> atoms) {
        return atoms.stream()
                .flatMap(atom -> atom.terms().stream()
                        .filter(term -> term.value().slots().stream().noneMatch(underWay::contains))
                        .flatMap(term -> term(atom, term).slots().stream()))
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

    /** The keys of the body rows that fix the wanted slots, and as little else as possible. */
    private List<Term> keysThatDetermine(List<Integer> wanted) {
        List<Body.Atom> kept = new ArrayList<>(body.atoms());
        kept.sort(Comparator.comparingInt(atom -> -body.closure(atom.key()).cardinality()));
        for (Body.Atom atom : wanted.isEmpty() ? List.<Body.Atom>of() : List.copyOf(kept)) {
            kept.remove(atom);
            BitSet known =
                    body.closure(kept.stream().flatMap(a -> a.key().stream()).toList());
            if (!wanted.stream().allMatch(known::get)) {
                kept.add(atom);
            }
        }
        return kept.stream()
                .flatMap(atom -> atom.key().stream()
                        .filter(slot -> body.constants().get(slot) == null)
                        .<Term>map(slot -> new Term.Computed(
                                new Expression.Variable(slot), atom.relation().type(atom.columnOf(slot)), 0)))
                .distinct()
                .toList();
    }
}
