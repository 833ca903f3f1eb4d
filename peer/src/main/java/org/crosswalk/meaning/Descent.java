package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Atom;

/** Which row of a match the row of one head atom descends from. */
final class Descent {
    final Inventions inventions;
    /** Its position in the mapping's head, and its number in the network. */
    final int position;
    final int id;
    final Atom atom;
    final int table;
    /** The columns that say which row it is: those that name its invented id, or else its key. */
    final List<Integer> identifying;
    /** The variables of the body that those columns, and that all its columns, are made from. */
    final Set<Integer> key;
    final Set<Integer> said;
    /** The body atoms that are one to one with it. */
    final List<Integer> twins;
    /** The nearest body atom that decides its key. */
    final int anchor;
    final int anchorTable;
    /** No single atom does. */
    final boolean combines;
    /** Its key has an invention that no UNIQUE rule names. */
    final boolean isNameless;

    Descent(Inventions inventions, int position, int id, Atlas atlas) {
        this.inventions = inventions;
        this.position = position;
        this.id = id;
        Body body = inventions.body;
        atom = inventions.mapping.head().get(position);
        table = atlas.number(inventions.mapping.target(), atom.table());
        Inventions.Id own = inventions.idOf(position);
        identifying = own != null && !own.naming().isEmpty() ? own.naming() : atom.table().key();
        Set<Integer> written = Body.slots(atom, identifying);
        isNameless = own != null ? own.naming().isEmpty()
                : written.stream().anyMatch(slot -> !inventions.bound.contains(slot) && !inventions.ids.containsKey(slot));
        key = inventions.ground(written);
        said = inventions.ground(Head.slots(atom));
        List<Integer> deciding = body.deciding(key);
        twins = deciding.stream().filter(body.decided(key)::containsKey).toList();
        combines = deciding.isEmpty();
        boolean isChild = Body.isReference(atom.table(), atom.table().key().getFirst());
        anchor = twins.stream().min(Comparator.<Integer, Integer>comparing(twin -> -valuesGivenBy(body.atoms().get(twin)))
                        .thenComparing(twin -> !body.atoms().get(twin).table().name().equals(atom.table().name()))
                        .thenComparing(twin -> body.referrer(twin) != null == isChild))
                .orElse(combines ? 0 : deciding.getFirst());
        anchorTable = atlas.number(inventions.mapping.source(), anchorAtom().table());
    }

    Atom anchorAtom() {
        return inventions.body.atoms().get(anchor);
    }

    /** How many of its variables a body atom has outside both keys. */
    int valuesGivenBy(Atom read) {
        Set<Integer> values = Head.slots(read);
        values.removeAll(Body.slots(read, read.table().key()));
        values.retainAll(said);
        values.removeAll(key);
        return values.size();
    }
}
