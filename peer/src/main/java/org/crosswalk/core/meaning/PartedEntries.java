package org.crosswalk.core.meaning;

import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;

/**
 * A parent that only its children carry goes by the oldest of its entries' births. When this peer renames that entry, the row that stays has the
 * birth until the neighbours have answered. A new child that noted it would follow the entry that has left.
 */
public record PartedEntries(Tables shown) {
    /** See {@link Image#birthsToNote}. */
    public Stamps birthsToNote(Image parent) {
        if (parent.life().gatheredFor().isSome()) {
            // A copy of a gathered row has a member's birth. See GatheredParents.
            return Stamps.NONE;
        }
        return parent.birthsToNote()
                .only(birth -> birth.origin() != shown.plan.self || !hasLeft(parent, birth, List.of()));
    }

    /** {@code named} are the tables of the rows that this one helps to name. */
    private boolean hasLeft(Image row, Tau birth, List<Rel> named) {
        Rel rel = row.rel();
        if (named.contains(rel)
                || (row.own() instanceof Image.Piece own && own.life().births.has(birth))) {
            return false;
        }
        return shown.world.find(rel.renamed(), List.of(Rel.entryOfBirth(birth))).stream()
                        .anyMatch(key ->
                                shown.world.state(rel, key).live(rel) instanceof Life life && life.isOwnAlone(birth))
                || namers(row).anyMatch(namer -> hasLeft(namer, birth, State.plus(named, rel)));
    }

    /** A row that is named by another, as an offering by its course, can go by that one's birth. */
    private Stream<Image> namers(Image row) {
        return row.rel().references.stream()
                .filter(reference -> reference.columns().stream().allMatch(row.rel()::isName))
                .flatMap(reference -> shown
                        .find(
                                shown.plan.rel(reference.parent()).access(reference.parentColumns()),
                                row.at(Rel.ints(reference.columns())))
                        .stream());
    }
}
