package org.crosswalk.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;

/** Tells the key columns in which a placeholder is the row's own id from those in which it refers to something else. */
public final class Homes {
    private Homes() {}

    /** Whether a row has the value in its key, and not as a reference to a parent. */
    public static boolean isIdOf(Relation relation, List<Value> key, Value value) {
        int position = key.indexOf(value);
        return position >= 0 && !refers(relation, relation.table().key().get(position));
    }

    /** The table in which the values of a column are ids: its own, or the last that its foreign keys lead to. */
    public static Relation ownerOf(Relation relation, int column, Catalogue catalogue) {
        Flows.Column at = new Flows.Column(relation, column);
        for (Set<Flows.Column> seen = new HashSet<>(); seen.add(at); ) {
            for (Table.ForeignKey key : at.relation().table().foreignKeys()) {
                int position = key.columns().indexOf(at.column());
                if (position >= 0) {
                    at = new Flows.Column(
                            catalogue.relation(relation.peer(), key.parent()),
                            key.parentColumns().get(position));
                    break;
                }
            }
        }
        return at.relation();
    }

    /** Whether a column is in a foreign key. */
    public static boolean refers(Relation relation, int column) {
        return relation.table().foreignKeys().stream()
                .anyMatch(fk -> fk.columns().contains(column));
    }

    public static boolean isHome(Relation relation, int column, Catalogue catalogue) {
        if (refers(relation, column)) {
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
