package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * The logs of format 14 and earlier do not say which parent a reference was written for. The first peer that has the child finds that from the row
 * which had the number then, and its {@link Claim#FOLLOWS} patch gives the reference that note. From there on it travels like any other. That peer
 * is the child's author, unless the author is retired or has yet to be upgraded.
 */
final class EarlierReferences {
    /** The flags of a patch that leaves each reference where it leads. */
    static final int ONLY_NOTES = Claim.FOLLOWS | Claim.STAYS_HERE;

    private EarlierReferences() {}

    static boolean onlyNotes(Claim patch) {
        return patch.flags() == ONLY_NOTES;
    }

    /** Whether an item may have a row with a reference that lacks its note. */
    static boolean mayBeIn(State item) {
        return item.inputs.stream().anyMatch(EarlierReferences::isEarly);
    }

    /** Later formats write a text as an insert's support. That of a row which is taken over is a number in all of them. */
    private static boolean isEarly(Statement input) {
        return input.isOwn()
                ? !input.claim().isEnteredSinceFormat15()
                : input.isEntry() && input.claim().support().value() instanceof Value.Bool;
    }

    private static boolean isOneEarlyEntry(Life child) {
        return child.statements.stream().anyMatch(EarlierReferences::isEarly)
                && child.statements.stream()
                                .map(each -> each.claim().root())
                                .distinct()
                                .count()
                        == 1;
    }

    /** The cells of one reference, each with its note. They are left as they are if they have one, or none can be found. */
    static List<Cell> noted(Speaker speaker, Life child, Table.ForeignKey reference, List<Cell> written) {
        if (written.stream().anyMatch(Cell::namesItsParent)) {
            return written;
        }
        if (written.size() == 1
                && written.getFirst().verb() == Cell.Verb.CASCADE
                && !(child.isOnlyOwn() && isOneEarlyEntry(child))) {
            return withoutThePin(speaker, child, reference.columns().getFirst(), written.getFirst());
        } else if (!isOneEarlyEntry(child)) {
            return written;
        }
        Tau entered =
                written.stream().map(Cell::age).reduce(child.since, Tau::max).txn();
        Tables then = entered.isBefore(speaker.txn)
                ? new Tables(speaker.plan, speaker.tables.world.before(entered.inRound(Tau.ROUNDS)))
                : speaker.tables;
        Access access = speaker.plan.rel(reference.parent()).access(reference.parentColumns());
        List<Value> values = Arrays.stream(access.columns())
                .mapToObj(column -> then.binding.resolve(
                        written.get(reference.parentColumns().indexOf(column)).value()))
                .toList();
        Stamps births = values.contains(Value.NULL) ? Stamps.NONE : birthsOfHolder(then, access, values);
        int author = child.isOnlyOwn() ? speaker.plan.self : child.birth.origin();
        Stamps seen = child.statements.stream()
                .filter(entry -> (entry.isOwn() || !child.isOnlyOwn()) && PassedKeys.keepsItsParent(written.getFirst()))
                .map(entry -> entry.claim().support().seen())
                .reduce(Stamps.NONE, Stamps::with);
        if (seen.size() > 0 && !births.any(birth -> seen.has(birth) || birth.origin() == author)) {
            // The number had passed on unheard. PassedKeys holds such a child.
            return written;
        }
        return written.stream().map(cell -> cell.referringTo(births)).toList();
    }

    /**
     * Those formats pinned another peer's child to its parent's id when its name passed on. In a key, such a cascade would chase the author's
     * note. So the reference counts as its author wrote it.
     */
    private static List<Cell> withoutThePin(Speaker speaker, Life child, int column, Cell cascade) {
        int place = speaker.rel.keyPlace[column];
        return List.of(child.statements.stream()
                .filter(_ -> place >= 0 && !speaker.key.get(place).isReal())
                .map(Statement::claim)
                .map(support -> support.support().asKey(speaker.key, place))
                .filter(Cell::namesItsParent)
                .findFirst()
                .orElse(cascade));
    }

    /** If no row had those values, the author saw one whose end was held or still on its way. */
    private static Stamps birthsOfHolder(Tables then, Access access, List<Value> values) {
        return then.find(access, values).stream()
                .filter(parent -> parent.at(access.columns()).equals(values))
                .map(new PartedEntries(then)::birthsToNote)
                .findFirst()
                .or(() -> (access.isKey() ? then.ghosts(access.rel(), values) : List.<Image.Piece>of())
                        .stream().map(ghost -> ghost.life().births).findFirst())
                .orElse(Stamps.NONE);
    }

    /** Whether a patch is for a cell that lacks its note. */
    static boolean isNoteOf(Cell cell, Cell patch) {
        return !cell.namesItsParent() && cell.age().equals(patch.age());
    }
}
