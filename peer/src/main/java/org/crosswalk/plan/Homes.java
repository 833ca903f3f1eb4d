package org.crosswalk.plan;

import java.util.List;

/** Tells the key columns in which a placeholder is the row's own id from those in which it refers to something else. */
public final class Homes {
    private Homes() {}

    public static boolean isHome(Relation relation, int column, Catalogue catalogue) {
        if (relation.table().foreignKeys().stream().anyMatch(fk -> fk.columns().contains(column))) {
            return false;
        }
        return relation.table().key().equals(List.of(column))
                || catalogue.network().mappings().stream()
                        .filter(mapping -> mapping.target().equals(relation.peer()))
                        .anyMatch(mapping -> new Inventor(
                                        mapping, Body.of(mapping, catalogue), catalogue, Inventor.Key::term)
                                .invents(relation, column));
    }
}
