package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Type;

/** What each atom of a body is to one head atom, and where each variable is read. */
final class Roles {
    enum Role {
        /** The anchor, or one to one with it. */
        TWIN,
        /** A look-up that an id leads to, or whose row the head identifies. Its values are its own. */
        PARENT,
        /** Any other look-up. It only converts the cell that asks it. */
        SCALE,
        /** Not decided by the anchor, as the exams that bring a course. */
        OTHER
    }

    /** A cell of a match. */
    record Spot(int atom, int column, int place) {}

    final Descent descent;
    final Body body;
    final int anchor;
    final int[] tables;
    private final Role[] roles;
    private final Map<Integer, Set<Integer>> askers;
    private final BitSet ranges = new BitSet();
    final Map<Integer, Spot> spots = new TreeMap<>();
    /** The cells that constants outside keys, and conditions, test. */
    final List<Spot> tested = new ArrayList<>();

    Roles(Descent descent, Body body, Atlas atlas) {
        this.descent = descent;
        this.body = body;
        anchor = body.atoms().indexOf(descent.anchorAtom());
        tables = body.atoms().stream().mapToInt(atom -> atlas.number(descent.inventions.mapping.source(), atom.table())).toArray();
        askers = body.decided(Head.slots(atom(anchor)));
        askers.remove(anchor);
        Set<Integer> order = new LinkedHashSet<>(List.of(anchor));
        order.addAll(askers.keySet());
        body.positions().forEach(order::add);
        for (int a : order) {
            for (Term term : atom(a).terms()) {
                term.value().slots().forEach(slot -> spots.putIfAbsent(slot, spot(a, term.column())));
                if (term.value().slots().isEmpty() && !atom(a).table().key().contains(term.column())) {
                    tested.add(spot(a, term.column()));
                }
            }
        }
        body.conditions().forEach(condition -> condition.slots().forEach(slot -> tested.add(spots.get(slot))));
        roles = body.positions().mapToObj(this::findRole).toArray(Role[]::new);
    }

    Atom atom(int position) {
        return body.atoms().get(position);
    }

    Role of(int atom) {
        return roles[atom];
    }

    Spot spot(int atom, int column) {
        return new Spot(atom, column, Route.place(tables[atom], column));
    }

    Spot keySpot(int atom) {
        return spot(atom, atom(atom).table().key().getFirst());
    }

    private Role findRole(int a) {
        Set<Integer> anchorKey = Body.slots(atom(anchor), atom(anchor).table().key());
        if (a == anchor || descent.twins.stream().anyMatch(twin -> descent.inventions.body.atoms().get(twin) == atom(a))) {
            return Role.TWIN;
        } else if (askers.containsKey(a)) {
            boolean isById = body.referrer(a) != null && atom(a).table().columns().get(keySpot(a).column).type().kind() == Type.Kind.INTEGER;
            return isById || askers.get(a).stream().allMatch(slot -> descent.said.contains(slot) || anchorKey.contains(slot)) ? Role.PARENT : Role.SCALE;
        }
        Set<Integer> compared = new TreeSet<>(Head.slots(atom(a)));
        body.conditions().stream().filter(test -> !Collections.disjoint(test.slots(), Head.slots(atom(a)))).forEach(test -> compared.addAll(test.slots()));
        compared.removeIf(slot -> spots.get(slot).atom != anchor || anchorKey.contains(slot));
        if (descent.combines || compared.isEmpty() || body.reach(a).contains(anchor) || !givesValues(a)) {
            return Role.OTHER;
        }
        askers.put(a, compared);
        ranges.set(a);
        return Role.SCALE;
    }

    /** Whether a scale is found by comparing, so that several of its rows may match. */
    boolean isOneOfMany(int atom) {
        return ranges.get(atom);
    }

    boolean givesValues(int atom) {
        return descent.said.stream().anyMatch(slot -> spots.get(slot).atom == atom);
    }

    /** Whether an atom only lets the row through. */
    boolean isGuard(int atom) {
        return atom != anchor && body.referrer(atom) == null && !givesValues(atom) && !isChild(atom);
    }

    /** Whether an atom is one of the many children that bring the anchor. */
    boolean isChild(int atom) {
        return roles[atom] == Role.OTHER && body.referrer(anchor) != null;
    }

    /** The cells that choose an atom's row, also by way of other look-ups. */
    List<Spot> choosers(int atom) {
        List<Spot> choosers = new ArrayList<>();
        for (int slot : roles[atom] == Role.PARENT || roles[atom] == Role.SCALE ? askers.get(atom) : Set.<Integer>of()) {
            choosers.addAll(choosers(spots.get(slot).atom));
            choosers.add(spots.get(slot));
        }
        return choosers;
    }

    /** A cell itself, or for a scale's the cells that ask. */
    List<Spot> asking(Spot spot) {
        List<Spot> asking = roles[spot.atom] != Role.SCALE ? List.of()
                : askers.get(spot.atom).stream().flatMap(slot -> asking(spots.get(slot)).stream()).toList();
        return asking.isEmpty() ? List.of(spot) : asking;
    }
}
