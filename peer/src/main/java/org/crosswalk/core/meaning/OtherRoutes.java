package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A relay's new number for a parent arrives by that relay's route only. The copies by other routes take it too, as they would any other correction, so
 * that no peer has one student under two numbers.
 */
final class OtherRoutes {
    private OtherRoutes() {}

    static boolean mayBeIn(Rel rel, State item) {
        return rel.hasOneRowForABirth
                && (rel.isParent || (rel.naming == null && rel.canBeRekeyed()))
                && (item.hasLostARoute
                        || (!rel.isParent
                                && item.inputs.stream()
                                        .anyMatch(input -> input.claim().is(Claim.MOVED)))
                        || (item.wasRenamed
                                && item.inputs.stream().anyMatch(input -> isRenumbered(rel, input.claim()))));
    }

    /** Another relay may give it yet another number. */
    private static boolean isRenumbered(Rel rel, Claim support) {
        return support.exists()
                && Arrays.stream(rel.naming != null ? rel.naming : rel.key)
                        .anyMatch(column -> support.cell(column) instanceof Cell name && isNewNumber(name));
    }

    private static boolean isNewNumber(Cell name) {
        return name.verb() == Cell.Verb.CORRECTION && !name.route().isCopy;
    }

    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        World world = speaker.tables.world;
        State item = world.sibling(rel, speaker.key);
        for (Life copy : mayBeIn(rel, item) ? Lives.asWritten(item, rel) : List.<Life>of()) {
            copy.entries().stream()
                    .filter(birth -> copy.statements.stream()
                            .filter(support -> copy.birthOf(support).equals(birth))
                            .allMatch(support -> Sameness.isCopyOf(support.claim(), birth)
                                    && !support.claim().is(Claim.REKEYED)))
                    .forEach(birth -> rename(speaker, birth));
        }
    }

    private static void rename(Speaker speaker, Tau birth) {
        Cell[] name = correctedName(speaker, birth);
        if (Arrays.stream(name).anyMatch(Objects::nonNull)) {
            speaker.give(new Given(
                    speaker.plan.self,
                    Plan.SCOUT,
                    speaker.key,
                    List.of(new Value.Int(speaker.rel.index), Value.NULL),
                    0,
                    speaker.source(birth.next().hash()),
                    Claim.patch(birth, 0, name)));
        }
    }

    /** The latest corrections that supports of this birth bring under other keys. An echo does not count, or it would keep itself. */
    private static Cell[] correctedName(Speaker speaker, Tau birth) {
        Rel rel = speaker.rel;
        World world = speaker.tables.world;
        Cell[] name = new Cell[rel.width];
        for (List<Value> key :
                world.find(rel.isParent ? rel.renamed() : rel.byBirth, List.of(Rel.entryOfBirth(birth)))) {
            for (Statement support :
                    key.equals(speaker.key) ? List.<Statement>of() : supportsIn(world.state(rel, key), rel)) {
                Claim claim = support.claim();
                for (int column : rel.naming != null ? rel.naming : rel.key) {
                    if (claim.birth().equals(birth)
                            && !claim.is(Claim.REKEYED)
                            && claim.cell(column) instanceof Cell cell
                            && isNewNumber(cell)
                            && (name[column] == null || isBefore(name[column], cell))) {
                        name[column] = cell.before(null);
                    }
                }
            }
        }
        return name;
    }

    private static List<Statement> supportsIn(State item, Rel rel) {
        return item.lives(rel).stream()
                .filter(life -> life.isLive() || life.isHidden || life.isRekeyed)
                .flatMap(life -> life.statements.stream())
                .toList();
    }

    private static boolean isBefore(Cell one, Cell other) {
        return one.age().equals(other.age())
                ? one.hashCode() < other.hashCode()
                : one.age().isBefore(other.age());
    }
}
