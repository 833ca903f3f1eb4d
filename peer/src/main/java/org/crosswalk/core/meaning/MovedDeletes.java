package org.crosswalk.core.meaning;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes a delete, and its undo, along to its row's new key, whichever of the two came first. A row that has been entered anew since is spared. */
final class MovedDeletes {
    private MovedDeletes() {}

    /** Whether a row of this item was deleted by somebody who cannot know of all its renames, or has just been brought back. */
    static boolean mayBeIn(Rel rel, State item) {
        return rel.speaksHere
                && (!undoneDeletes(item).isEmpty()
                        || (!item.erasures.isEmpty()
                                && entries(rel, item).anyMatch(life -> deleteOf(item, life) != null)));
    }

    /** Its lives. Of a ghost that several peers had entered, the own entry counts by itself, since it may have been renamed alone. */
    private static Stream<Life> entries(Rel rel, State item) {
        return item.lives(rel).stream()
                .map(life -> !life.isLive() && life.births.size() > 1 ? ownEntry(item, life) : life);
    }

    private static Life ownEntry(State item, Life ghost) {
        Stamps own = Stamps.of(ghost.ownBirth());
        if (ghost.isDeleted
                || ghost.isRekeyed
                || ghost.entries().size() < 2
                || ghost.statements.stream().noneMatch(Statement::isOwn)) {
            return ghost;
        }
        Life entry = ghost.only(own, own);
        entry.isDeleted = true;
        return entry;
    }

    private static List<Erasure> undoneDeletes(State item) {
        return item.passing.isEmpty()
                ? item.passing
                : State.minus(item.passing, other -> other.column() != Erasure.UNDONE);
    }

    private static @Nullable Erasure deleteOf(State item, Life ghost) {
        return !ghost.isDeleted
                ? null
                : item.erasures.stream()
                        .filter(erasure -> erasure.column() == Erasure.ROW
                                && erasure.birth().equals(ghost.birth)
                                && erasure.isOwn()
                                        != ghost.statements.getFirst().isOwn()
                                && ghost.entered().isAtMost(erasure.until()))
                        .findFirst()
                        .orElse(null);
    }

    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        World world = speaker.tables.world;
        State item = world.sibling(rel, speaker.key);
        if (item.txn.equals(speaker.txn)) {
            undoneDeletes(item).forEach(undone -> undoElsewhere(speaker, undone));
        }
        for (Life ghost :
                item.erasures.isEmpty() ? List.<Life>of() : entries(rel, item).toList()) {
            if (deleteOf(item, ghost) instanceof Erasure delete
                    && ghost.entered().isSome()
                    // A slower route may still give it under this key.
                    && (!ghost.isHidden || rel.hasOneRowForABirth)
                    // Its origin's undo can bring it back under a new key, with nothing heard under this one.
                    && (item.txn.equals(speaker.txn) || (ghost.isDead && delete.isOwn() && rel.hasOneRowForABirth))) {
                List<Image.Piece> heirs = State.minus(
                        heirs(speaker, ghost),
                        heir -> hasMetBefore(heir, delete, speaker.txn)
                                || (!item.txn.equals(speaker.txn)
                                        && heir.life().lastCame().isAfter(delete.stamp()))
                                || hasLeftADeletedParent(speaker, heir, delete));
                if (rel.hasOneRowForABirth || !delete.isOwn() || isAlone(heirs, ghost, speaker.txn)) {
                    heirs.forEach(heir -> speaker.erase(event(speaker, item, heir, delete)));
                }
            }
        }
    }

    /** What became of the two was decided then, and another edit of this item does not open that again. */
    private static boolean hasMetBefore(Image.Piece heir, Erasure delete, Tau txn) {
        return heir.life().since.isBefore(txn) && delete.stamp().isBefore(txn);
    }

    private static List<Image.Piece> heirs(Speaker speaker, Life ghost) {
        return new Names(speaker.tables, speaker.rel)
                .withBirth(ghost.birth)
                .filter(heir -> Sameness.isOnlyRenamed(heir.life(), ghost) && !isARivalMove(speaker, heir, ghost))
                .sorted(Comparator.comparingInt(heir -> heir.key().hashCode()))
                .toList();
    }

    /**
     * Whether the delete is half of a move by another peer, and the row's origin has corrected its key too. The mover's row lacks what has been
     * entered under that key, so both stay.
     */
    private static boolean isARivalMove(Speaker speaker, Image.Piece heir, Life ghost) {
        Rel rel = speaker.rel;
        return !rel.isParent
                && rel.naming == null
                && IntStream.range(0, rel.key.length)
                        .anyMatch(i -> !rel.isReference[rel.key[i]]
                                && !heir.key().get(i).equals(speaker.key.get(i)))
                && new Names(speaker.tables, rel)
                        .listedAs(ghost.identity())
                        .anyMatch(other -> other.life().birth.isAfter(ghost.birth));
    }

    /** Whether the row was deleted with a parent, and has been given to another. */
    private static boolean hasLeftADeletedParent(Speaker speaker, Image.Piece heir, Erasure delete) {
        Rel rel = speaker.rel;
        Tables now = speaker.tables;
        for (Table.ForeignKey reference : rel.table.foreignKeys()) {
            Access parents = speaker.plan.rel(reference.parent()).access(reference.parentColumns());
            if (rel.table.key().containsAll(reference.columns())) {
                List<Image> present = now.find(parents, referredTo(parents, reference, rel, heir.key()));
                for (Image former :
                        now.before(delete.stamp()).find(parents, referredTo(parents, reference, rel, speaker.key))) {
                    if (now.current(former) instanceof Image ghost
                            && ghost.life().isDeleted
                            && present.stream().anyMatch(parent -> !Sameness.shareABirth(parent, former))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static List<Value> referredTo(Access parents, Table.ForeignKey reference, Rel rel, List<Value> key) {
        return IntStream.of(parents.columns())
                .map(column -> reference.columns().get(reference.parentColumns().indexOf(column)))
                .mapToObj(column -> key.get(rel.keyPlace[column]))
                .toList();
    }

    /** Where one insert can give several rows: whether just one has come, as the ghost's support went. */
    private static boolean isAlone(List<Image.Piece> heirs, Life ghost, Tau txn) {
        return heirs.size() == 1
                && heirs.getFirst().key().size() == 1
                && List.of(txn, ghost.left).contains(heirs.getFirst().life().since);
    }

    /** Its author has undone it only under the keys that were known by then. */
    private static void undoElsewhere(Speaker speaker, Erasure undone) {
        Claim body = new Claim(Tau.NONE, null, List.of(), undone.until(), 0, 0, Tau.NONE, new Cell[0]);
        speaker.tables.keysDeletedBy(undone.until(), speaker.rel, undone.birth()).stream()
                .sorted(Comparator.comparingInt(List::hashCode))
                .forEach(key -> KeyedEdit.send(speaker, speaker.rel, key, State.UNDO, body));
    }

    /** A delete of this transaction counts as typed under the new key, and goes on from there. One that came before the move has gone on already. */
    private static Given event(Speaker speaker, State item, Image.Piece heir, Erasure delete) {
        boolean isLate = delete.isOwn()
                && delete.stamp().equals(speaker.txn)
                && heir.life().since.isBefore(speaker.txn);
        Tau saw = item.passing.stream()
                .filter(passing -> passing.column() == Erasure.ROW)
                .map(Erasure::until)
                .reduce(Tau.NONE, Tau::max);
        Claim body = isLate
                ? new Claim(
                        delete.birth(),
                        null,
                        List.of(),
                        saw,
                        0,
                        saw.isNone() ? Claim.STAYS_HERE : 0,
                        Tau.NONE,
                        new Cell[0])
                : new Claim(
                        delete.birth(),
                        Cell.bare(Value.NULL, delete.stamp(), Route.EMPTY),
                        List.of(),
                        delete.until(),
                        0,
                        Claim.MOVED,
                        Tau.NONE,
                        new Cell[0]);
        return new Given(
                speaker.plan.self,
                Plan.SCOUT,
                heir.key(),
                List.of(new Value.Int(speaker.rel.index), Value.NULL),
                State.ERASE,
                delete.isOwn() ? KeyedEdit.SOURCE : speaker.source(0),
                body);
    }
}
