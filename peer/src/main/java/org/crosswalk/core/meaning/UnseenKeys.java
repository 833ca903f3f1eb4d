package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * An own child may show under a key that its author has yet to hear of. If that author deletes it, the delete is for that key too. If the author gives it
 * a new key, another peer's move of it still holds in each reference that the author has left with its parent.
 */
final class UnseenKeys {
    private UnseenKeys() {}

    /** The own rows that this peer has ended here, and that may have shown under another key until then. */
    private static Stream<Life> ended(Rel rel, State item) {
        return item.lives(rel).stream()
                .filter(life -> life.isDeleted
                        && life.births.size() == 1
                        && life.statements.getFirst().isOwn()
                        && !life.statements.getFirst().isOwnUnderACorrectedKey()
                        && isEndedBy(life.left, item, life.birth)
                        && (life.editsKeyOf(rel) || (item.wasRenamed && life.left.equals(item.txn))));
    }

    private static boolean isEndedBy(Tau txn, State item, Tau birth) {
        return item.erasures.stream()
                .anyMatch(erasure -> erasure.isOwn()
                        && erasure.column() == Erasure.ROW
                        && erasure.stamp().equals(txn)
                        && erasure.birth().equals(birth));
    }

    /** Whether a move is older than an own support, and has been passed on to it all the same. */
    static boolean isPassedOn(Rel rel, Cell move, Cell support) {
        return !rel.isParent
                && move.verb() == Cell.Verb.CORRECTION
                && support.route().size() == 1
                && move.age().isBefore(support.age())
                && move.needs().has(support.age());
    }

    /** Whether a patch passes a move on to a row that has got its key in this transaction. */
    static boolean isPassedOnIn(Tau txn, Rel rel, Claim patch) {
        for (int i = 0; !rel.isParent && !patch.exists() && i < rel.key.length; i++) {
            if (patch.cell(rel.key[i]) instanceof Cell move
                    && move.verb() == Cell.Verb.CORRECTION
                    && move.needs().has(txn)) {
                return true;
            }
        }
        return false;
    }

    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        if (rel.isParent || rel.naming != null || !rel.hasOneRowForABirth || !rel.canBeRekeyed()) {
            return;
        }
        State item = speaker.tables.world.sibling(rel, speaker.key);
        for (Erasure undone : item.passing) {
            if (undone.column() == Erasure.UNDONE && item.txn.equals(speaker.txn)) {
                undoWhereItShowed(speaker, undone);
            }
        }
        if (!item.erasures.isEmpty()) {
            ended(rel, item).toList().forEach(ghost -> speak(speaker, ghost));
        }
    }

    private static void speak(Speaker speaker, Life ghost) {
        Rel rel = speaker.rel;
        World now = speaker.tables.world;
        boolean isNews = ghost.left.equals(speaker.txn);
        World after = isNews ? now : now.before(ghost.left.inRound(Tau.ROUNDS));
        Map<Integer, Value> corrected =
                now.before(ghost.left).state(rel, speaker.key).correctedKey(rel, ghost.birth);
        List<Value> shown = keyWith(speaker, corrected);
        if (!corrected.isEmpty() && isEndedBy(ghost.left, after.state(rel, shown), ghost.birth)) {
            return;
        }
        List<Image.Witness> heirs = heirs(rel, after, ghost);
        if (heirs.isEmpty() && isNews && !corrected.isEmpty()) {
            int flags = Claim.STAYS_HERE | Claim.OWN_ROW_ALONE;
            Claim delete = new Claim(ghost.birth, null, List.of(), Tau.NONE, 0, flags, Tau.NONE, new Cell[0]);
            KeyedEdit.send(speaker, rel, shown, State.ERASE, delete);
        }
        for (Image.Witness heir : heirs) {
            for (int column : rel.key) {
                passOn(speaker, ghost, heir, column, shown.get(rel.keyPlace[column]));
            }
        }
    }

    /** No index lists a row under a key that it has only shown under. */
    private static void undoWhereItShowed(Speaker speaker, Erasure undone) {
        World now = speaker.tables.world;
        Map<Integer, Value> corrected =
                now.before(undone.until()).state(speaker.rel, speaker.key).correctedKey(speaker.rel, undone.birth());
        List<Value> shown = keyWith(speaker, corrected);
        if (!corrected.isEmpty() && isEndedBy(undone.until(), now.state(speaker.rel, shown), undone.birth())) {
            Claim undo = new Claim(Tau.NONE, null, List.of(), undone.until(), 0, 0, Tau.NONE, new Cell[0]);
            KeyedEdit.send(speaker, speaker.rel, shown, State.UNDO, undo);
        }
    }

    private static List<Value> keyWith(Speaker speaker, Map<Integer, Value> corrected) {
        List<Value> key = new ArrayList<>(speaker.key);
        corrected.forEach((column, value) -> key.set(speaker.rel.keyPlace[column], value));
        return List.copyOf(key);
    }

    /** The inserts by which the transaction that has ended a row has given it another key. */
    private static List<Image.Witness> heirs(Rel rel, World after, Life ghost) {
        return after.find(rel.byBirth, List.of(Rel.entryOfBirth(ghost.birth))).stream()
                .sorted(Comparator.comparingInt(List::hashCode))
                .flatMap(key -> after.state(rel, key).lives(rel).stream().map(life -> new Image.Piece(key, life)))
                .flatMap(row -> row.life().statements.stream().map(support -> new Image.Witness(row, support)))
                .filter(heir -> heir.statement().isOwn()
                        && !heir.statement().isOwnUnderACorrectedKey()
                        && heir.claim().birth().equals(ghost.birth)
                        && heir.claim().latest().equals(ghost.left))
                .toList();
    }

    private static void passOn(Speaker speaker, Life ghost, Image.Witness heir, int column, Value value) {
        Rel rel = speaker.rel;
        int place = rel.keyPlace[column];
        List<Value> key = heir.part().key();
        Stamps parent = heir.claim().support().asKey(key, place).parent();
        Cell former = ghost.statements.getFirst().claim().support().asKey(speaker.key, place);
        Cell chosen = heir.claim().cell(column);
        boolean isAsItWas = former.namesItsParent()
                ? parent.any(former.parent()::has)
                : key.get(place).equals(former.value());
        if (key.equals(speaker.key)
                || (chosen == null ? !isAsItWas : chosen.age().equals(ghost.left))) {
            return;
        }
        ghost.patches.stream()
                .filter(patch -> !patch.is(Claim.LATE))
                .flatMap(patch -> Stream.ofNullable(patch.cell(column)))
                .filter(move -> move.verb() == Cell.Verb.CORRECTION
                        && move.namesItsParent() == former.namesItsParent()
                        && move.age().isBefore(ghost.left)
                        && ghost.statements.stream()
                                .allMatch(had -> CorrectedKey.isAfterItsKey(
                                        rel, column, move, had.claim().support()))
                        && (chosen == null || move.age().isAfter(chosen.age())))
                .filter(move -> move.value().equals(value) || !move.parent().any(parent::has))
                .max(Comparator.comparing(Cell::age).thenComparingInt(Cell::hashCode))
                .map(move -> move.with(
                                move.value(),
                                move.value().equals(key.get(place)) ? Cell.Kind.REPLACED : Cell.Kind.ENTERED)
                        .needing(Stamps.of(ghost.left)))
                .ifPresent(move -> speaker.give(new Given(
                        speaker.plan.self,
                        Plan.SCOUT,
                        key,
                        List.of(new Value.Int(rel.index), Value.NULL),
                        0,
                        speaker.source(Derivation.mix(ghost.left.hash() + column, ghost.birth.hash())),
                        new Mark(ghost.birth, column, move).asClaim(rel.width, Tau.NONE))));
    }
}
