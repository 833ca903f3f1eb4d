package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a reference by the parent that it was written for, whatever that is called now. A reference carries the birth of that {@link Cell#parent}.
 * If the parent has another key at this peer, the child's speaker gives the child a {@link Claim#FOLLOWS} patch with that key. This is no edit: the
 * reference keeps its author and its age, and nothing is sent back, since each peer finds the same by itself.
 */
final class Referents {
    private final Speaker speaker;
    private final Tables tables;
    private final Rel rel;

    Referents(Speaker speaker) {
        this.speaker = speaker;
        tables = speaker.tables;
        rel = speaker.rel;
    }

    /** Whether an item has a reference that names its parent. */
    static boolean mayBeIn(Rel rel, State item) {
        return !rel.references.isEmpty()
                && (item.inputs.stream().anyMatch(input -> namesAParent(input.claim()))
                        || item.marks.stream().anyMatch(mark -> mark.cell().namesItsParent())
                        || EarlierReferences.mayBeIn(item)
                        || GatheredParents.mayBeIn(item));
    }

    private static boolean namesAParent(Claim claim) {
        for (Cell cell : claim.cells()) {
            if (cell != null && cell.namesItsParent()) {
                return true;
            }
        }
        return claim.exists() && !claim.support().parents().isEmpty();
    }

    /** The entries of {@link Rel#renamed}. Only a row that has had another name is listed, so that no other wakes its children. */
    static List<Value> entries(Rel rel, State item) {
        List<Value> entries = List.of();
        for (Life life : item.lives(rel)) {
            boolean hasMerged = !life.isLive() && life.births.size() > 1;
            boolean hasLostAnEntry =
                    life.births.size() > 1 && life.isEntered() && life.births.any(birth -> !item.speaksOf(birth));
            if (item.wasRenamed
                    || hasLostAnEntry
                    || hasMerged
                    || life.isMoved()
                    || mayHaveHadAnotherId(rel, item, life)
                    || life.statements.getFirst().isOwnUnderACorrectedKey()) {
                entries = Stream.concat(entries.stream(), life.births.stream().map(Rel::entryOfBirth))
                        .distinct()
                        .toList();
            }
        }
        return entries;
    }

    /** Whether an earlier row may have taken the id of its code away. Until that was heard of here, this one showed with that id, and children were written for it. */
    private static boolean mayHaveHadAnotherId(Rel rel, State item, Life life) {
        return rel.naming != null
                && item.lives(rel).stream()
                        .anyMatch(earlier -> earlier.left.isAtMost(life.since)
                                && !earlier.isDeleted
                                && earlier.isEntered()
                                && !earlier.isSameRow(life));
    }

    /** A cell's values, each with the present name of its parent. */
    static List<Cell> resolved(List<Cell> cells, List<Image.Piece> parts, int column) {
        for (int p = 0; p < parts.size(); p++) {
            if (patched(parts.get(p).life(), column) instanceof Cell present) {
                cells = cells.stream()
                        .map(cell -> cell.parent().equals(present.parent()) || EarlierReferences.isNoteOf(cell, present)
                                ? cell.withValue(present.value())
                                        .needing(present.needs())
                                        .referringTo(present.parent())
                                : cell)
                        .toList();
            }
        }
        return cells;
    }

    /** A reference as it has followed its parent, or null if it is as it was written. */
    static @Nullable Cell followed(Life life, int column) {
        return patched(life, column) instanceof Cell cell
                        && life.patches.stream().noneMatch(EarlierReferences::onlyNotes)
                ? cell
                : null;
    }

    /** The same, or as it has only got its note. */
    static @Nullable Cell patched(Life life, int column) {
        for (int i = 0; i < life.patches.size(); i++) {
            if (life.patches.get(i).is(Claim.FOLLOWS) && life.patches.get(i).cell(column) instanceof Cell cell) {
                return cell;
            }
        }
        return null;
    }

    /** By column, the references of a row as they are once it has followed its parents. Null where that changes nothing. */
    Cell[] followed(Image.Piece child) {
        Cell[] cells = new Cell[rel.width];
        rel.references.forEach(reference -> follow(child, reference, cells, new Cell[rel.width]));
        return cells;
    }

    /** @param keptBack the births of the rows for which {@link TakenKeys} has said that */
    void speak(Stamps keptBack) {
        if (rel.references.isEmpty()) {
            return;
        }
        State item = tables.world.sibling(rel, speaker.key);
        for (Life child : Lives.asWritten(item, rel)) {
            if (keptBack.has(child.birth)) {
                continue;
            }
            Cell[] cells = new Cell[rel.width];
            Cell[] notes = new Cell[rel.width];
            for (Table.ForeignKey reference : rel.references) {
                follow(new Image.Piece(speaker.key, child), reference, cells, notes);
            }
            boolean follows = Arrays.stream(cells).anyMatch(Objects::nonNull);
            if (follows && isKeptBack(new Image.Piece(speaker.key, child), cells, new HashSet<>())) {
                Arrays.fill(cells, null);
                follows = false;
            }
            Arrays.setAll(cells, column -> cells[column] != null ? cells[column] : notes[column]);
            if (Arrays.stream(cells).anyMatch(Objects::nonNull)) {
                speaker.give(new Given(
                        speaker.plan.self,
                        Plan.SCOUT,
                        speaker.key,
                        List.of(new Value.Int(rel.index), Value.NULL),
                        0,
                        speaker.source(~child.birth.hash() + (follows ? 0 : 1)),
                        Claim.patch(child.birth, follows ? Claim.FOLLOWS : EarlierReferences.ONLY_NOTES, cells)));
            }
        }
    }

    /**
     * Whether following would make it one with a child whose parent has left this peer before, or with one that is kept back in turn. That parent may live
     * on elsewhere, and only one of the two would reach it. Readers see a child without its parent, so the new number is held.
     */
    private boolean isKeptBack(Image.Piece child, Cell[] followed, Set<Tau> asked) {
        List<Value> wanted = new ArrayList<>(child.key());
        for (int column : rel.key) {
            if (followed[column] instanceof Cell cell) {
                wanted.set(rel.keyPlace[column], cell.value());
            }
        }
        if (wanted.equals(child.key()) || !asked.add(child.life().birth)) {
            return false;
        }
        List<Value> key = List.copyOf(wanted);
        return Lives.asWritten(tables.world.state(rel, key), rel).stream()
                .filter(other -> !other.statements.isEmpty() && !other.births.any(child.life().births::has))
                .filter(other -> CorrectedKey.of(rel, other).isEmpty())
                .anyMatch(other -> stays(new Image.Piece(key, other), followed, asked));
    }

    private boolean stays(Image.Piece holder, Cell[] comer, Set<Tau> asked) {
        Cell[] cells = followed(holder);
        return Arrays.stream(cells).anyMatch(cell -> cell != null && cell.kind() == Cell.Kind.ENTERED)
                ? isKeptBack(holder, cells, asked)
                : rel.references.stream().anyMatch(reference -> isLeftBehind(holder, reference, comer));
    }

    /** Whether its parent had left before another one got the number that is followed. */
    private boolean isLeftBehind(Image.Piece holder, Table.ForeignKey reference, Cell[] comer) {
        Rel parents = speaker.plan.rel(reference.parent());
        int column = reference.columns().getFirst();
        if (!(comer[column] instanceof Cell number)
                || !reference.parentColumns().equals(parents.table.key())
                || reference.columns().stream().anyMatch(part -> rel.keyPlace[part] < 0)) {
            return false;
        }
        Stamps births = CorrectedKey.asWritten(
                        rel, new Image.Witness(holder, holder.life().statements.getFirst()), column)
                .parent();
        List<Value> name = reference.columns().stream()
                .map(part -> holder.key().get(rel.keyPlace[part]))
                .toList();
        return !births.any(number.parent()::has)
                && tables.world.state(parents, name).lives(parents).stream()
                        .anyMatch(ghost -> ghost.births.any(births::has)
                                && !ghost.isRekeyed
                                && !ghost.births.any(number.parent()::has)
                                && ghost.left.isBefore(number.needs().last())
                                && births.stream()
                                        .flatMap(birth -> lives(parents, birth))
                                        .noneMatch(elsewhere -> elsewhere.life().isLive()));
    }

    private void follow(Image.Piece child, Table.ForeignKey reference, Cell[] cells, Cell[] notes) {
        List<Cell> logged = new ArrayList<>(1);
        for (int column : reference.columns()) {
            if (!(asWritten(child, column) instanceof Cell cell)) {
                return;
            }
            logged.add(cell);
        }
        Stamps meant = commonParent(logged);
        if (meant.size() == 0 && logged.stream().anyMatch(Cell::namesItsParent)) {
            return;
        }
        List<Cell> written = EarlierReferences.noted(speaker, child.life(), reference, logged);
        boolean isNamed = written.getFirst().namesItsParent();
        for (int i = 0; isNamed && !logged.getFirst().namesItsParent() && i < written.size(); i++) {
            int column = reference.columns().get(i);
            notes[column] = patch(written.get(i), column, written.get(i).value());
        }
        boolean mayFollow = reference.onUpdate() == Table.Action.CASCADE
                || !written.getFirst().value().isReal();
        if (!mayFollow) {
            return;
        }
        Image parent = !isNamed
                ? GatheredParents.of(speaker, reference, written)
                : parent(
                        reference,
                        meant.size() == 0 || written.size() == 1
                                ? written
                                : written.stream()
                                        .map(cell -> cell.referringTo(meant))
                                        .toList());
        for (int i = 0; parent != null && i < written.size(); i++) {
            int column = reference.columns().get(i);
            int name = reference.parentColumns().get(i);
            if (!isNamed(written.get(i), parent, name)) {
                cells[column] = patch(written.get(i), column, spelledApart(written.get(i), parent, name, column))
                        .needing(parent.winner(name).needs());
            }
        }
    }

    /** A column may name the parents of several foreign keys. A cascade names only that of its own, and has chosen none. */
    private static Stamps commonParent(List<Cell> reference) {
        if (reference.size() == 1) {
            return reference.getFirst().parent();
        }
        List<Cell> chosen = State.minus(reference, cell -> cell.verb() == Cell.Verb.CASCADE);
        return (chosen.isEmpty() ? reference : chosen)
                .stream()
                        .map(Cell::parent)
                        .reduce((some, others) -> some.only(others::has))
                        .orElseThrow();
    }

    private Cell patch(Cell written, int column, Value value) {
        boolean isStored = rel.keyPlace[column] >= 0 && value.equals(speaker.key.get(rel.keyPlace[column]));
        return written.with(value, isStored ? Cell.Kind.REPLACED : Cell.Kind.ENTERED);
    }

    /** Null if it is not for this life to follow: a row under a corrected key does so where it is stored. */
    private @Nullable Cell asWritten(Image.Piece child, int column) {
        Life life = child.life();
        if (rel.keyPlace[column] < 0) {
            List<Image.Witness> witnesses = life.statements.stream()
                    .map(statement -> new Image.Witness(child, statement))
                    .toList();
            List<Cell> cells = Merge.cell(rel, List.of(child), witnesses, column);
            // An accepted NULL leaves the edit in its cell, and that still names a parent.
            return cells.isEmpty() || cells.getFirst().kind() == Cell.Kind.NULL ? null : cells.getFirst();
        }
        return life.statements.stream()
                .filter(statement -> !statement.isOwnUnderACorrectedKey()
                        && !statement.claim().is(Claim.REKEYED))
                .findFirst()
                .map(statement -> CorrectedKey.asWritten(rel, new Image.Witness(child, statement), column))
                .orElse(null);
    }

    private boolean isNamed(Cell written, Image parent, int column) {
        Rel parents = parent.rel();
        // A code finds its row by itself, if only a round later. Not while another's copy on a longer route has it.
        if (parents.naming != null && written.value().equals(speaker.plan.codeOf(parents, parent.at(parents.naming)))) {
            State coded = tables.world.state(parents, List.of(written.value()));
            return !(coded.live(parents) instanceof Life holder
                    && coded.isLosing(holder.birth)
                    && !holder.births.any(written.parent()::has));
        }
        Value meant = tables.binding.resolve(written.value());
        return parent.rel().table.columns().get(column).type().fitOrKeep(meant).equals(parent.values()[column]);
    }

    /**
     * A child with an id is stored under its parent's code, and makes way for the next owner's by her present one, if she has come under that. Her id
     * would not do: it may be made from the old code, and is another's for a round.
     */
    private Value spelledApart(Cell written, Image parent, int name, int column) {
        return rel.naming != null
                        && rel.isName(column)
                        && parent.rel().naming instanceof int[] number
                        && Unknown.CODE.is(written.value())
                        && speaker.plan.codeOf(parent.rel(), parent.at(number)) instanceof Value code
                        && parent.parts().stream()
                                .anyMatch(part ->
                                        part.life().isLive() && part.key().equals(List.of(code)))
                ? code
                : spelled(parent, name, column);
    }

    /** An id that is only bound to a real one may be bound to another later. */
    private Value spelled(Image parent, int name, int column) {
        Value value = rel.mayBeUnknown[column] && !parent.winner(name).value().isReal()
                ? tables.binding.localAt(parent.winner(name).value(), parent.life().left)
                : parent.values()[name];
        return rel.table.columns().get(column).type().fitOrKeep(value);
    }

    /** The parent as it is, or as it was last. Null if it has never had another name here, or is still where the reference leads. */
    private @Nullable Image parent(Table.ForeignKey reference, List<Cell> written) {
        Rel parents = speaker.plan.rel(reference.parent());
        Stamps births = written.getFirst().parent();
        List<Image.Piece> lives =
                births.stream().flatMap(birth -> lives(parents, birth)).toList();
        if (lives.isEmpty() || leadsToIt(parents.access(reference.parentColumns()), reference, written)) {
            return null;
        }
        if (stayer(parents, written.getFirst()) instanceof Image.Piece stayer) {
            return tables.ghost(parents, stayer);
        }
        List<Image.Piece> merged = lives.stream()
                .filter(piece -> births.size() > 1 && piece.life().births.hasAll(births))
                .toList();
        List<Image.Piece> heirs = merged.isEmpty() ? lessEarlierLeavers(parents, lives, births) : merged;
        if (heirs.isEmpty()) {
            return null;
        }
        Image.Piece last = latest(parents, heirs.stream(), births);
        if (!last.life().isLive()) {
            // Of several rows that were one, the last to leave has taken the children along.
            Claim heir = last.life().statements.getFirst().claim();
            last = latest(
                    parents, Stream.concat(Stream.of(last), lives(parents, heir.birth())), Stamps.of(heir.birth()));
        }
        if (!last.life().isLive() && Sameness.hasMovedOn(tables.world, parents, last.life())) {
            // Another peer has entered it anew, with the children that it saw.
            return null;
        }
        Image parent = asItself(parents, last, births);
        return !last.life().isLive() && hasAnotherId(parent, reference, written) ? null : parent;
    }

    /** A merged row under a corrected key is no ghost yet. The entries that had left it before have no claim to its children all the same. */
    private List<Image.Piece> lessEarlierLeavers(Rel parents, List<Image.Piece> lives, Stamps births) {
        return births.stream()
                .filter(_ -> births.size() > 1)
                .flatMap(birth -> tables.world.find(parents.renamed(), List.of(Rel.entryOfBirth(birth))).stream())
                .flatMap(key -> tables.world.state(parents, key).lives(parents).stream())
                .filter(row -> row.isRekeyed && row.births.hasAll(births))
                .max(Comparator.comparing((Life row) -> row.left))
                .map(Life::entries)
                .filter(stayers -> stayers.any(births::has))
                .map(stayers -> State.minus(lives, piece -> !piece.life().births.any(stayers::has)))
                .orElse(lives);
    }

    /**
     * With its copies on slower routes, under whose code it may have been given its name. Not merged with another row: within a transaction that swaps two
     * names, each is bound to the other for a round.
     */
    private Image asItself(Rel parents, Image.Piece piece, Stamps births) {
        return parents.naming != null
                        && piece.life().isLive()
                        && tables.row(parents, piece.key()) instanceof Image merged
                        && merged.witnesses().stream()
                                .allMatch(witness -> witness.statement().isOf(births))
                ? merged
                : tables.ghost(parents, piece);
    }

    /** Of several entries with ids that a reference was written for, one that has kept its name; or null. Their code leads to the other while that leaves. */
    private Image.@Nullable Piece stayer(Rel parents, Cell written) {
        return written.parent().stream()
                .filter(_ -> parents.naming != null && written.parent().size() > 1)
                .flatMap(new Names(tables, parents)::withBirth)
                .filter(entry -> !entry.life().isMoved()
                        && entry.life().lastNamed(parents).equals(entry.life().since))
                .findFirst()
                .orElse(null);
    }

    /** Whether the reference leads to a row that has taken this one's place and its UNIQUE values, as another peer's new id for it does. */
    private boolean hasAnotherId(Image ghost, Table.ForeignKey reference, List<Cell> written) {
        Rel parents = ghost.rel();
        return reference.parentColumns().equals(parents.table.key())
                && tables.row(
                                parents,
                                written.stream()
                                        .map(cell -> tables.binding.resolve(cell.value()))
                                        .toList())
                        instanceof Image holder
                && holder.life().birth.txn().equals(ghost.life().left)
                && parents.table.uniques().stream()
                        .map(Rel::ints)
                        .anyMatch(name -> holder.at(name).equals(ghost.at(name))
                                && !ghost.at(name).contains(Value.NULL));
    }

    private boolean leadsToIt(Access access, Table.ForeignKey reference, List<Cell> written) {
        List<Value> values = Arrays.stream(access.columns())
                .mapToObj(column -> tables.binding.resolve(
                        written.get(reference.parentColumns().indexOf(column)).value()))
                .toList();
        return tables.find(access, values).stream()
                .anyMatch(holder -> holder.at(access.columns()).equals(values)
                        && isOf(holder, written.getFirst().parent()));
    }

    /** Whether a row is supported by one of these births now. Another that it has only shown with may have gone elsewhere. */
    static boolean isOf(Image row, Stamps births) {
        return births.size() > 0
                && row.witnesses().stream()
                        .anyMatch(witness -> witness.statement().isOf(births));
    }

    /** The rows of one birth under all their keys, and its ghosts. */
    private Stream<Image.Piece> lives(Rel parents, Tau birth) {
        List<Image.Piece> lives = List.of();
        for (List<Value> key : tables.world.find(parents.renamed(), List.of(Rel.entryOfBirth(birth)))) {
            for (Life life : tables.world.state(parents, key).lives(parents)) {
                lives = life.births.has(birth) && !life.isRekeyed && !isOnlyGathered(life)
                        ? State.plus(lives, new Image.Piece(key, life))
                        : lives;
            }
        }
        return lives.stream();
    }

    /** Such a row has its members' births, and no reference names it by those. One in two foreign keys may name a member. */
    private static boolean isOnlyGathered(Life row) {
        return row.statements.stream()
                .allMatch(support -> support.claim().support().content() instanceof Value.Null);
    }

    private static Image.Piece latest(Rel parents, Stream<Image.Piece> lives, Stamps births) {
        return lives.max(Comparator.comparing((Image.Piece piece) -> piece.life().left)
                        .thenComparing(
                                piece -> piece.life().statements.stream().anyMatch(support -> support.isOf(births)))
                        .thenComparing(piece -> piece.life().lastNamed(parents))
                        .thenComparingInt(piece -> piece.key().hashCode()))
                .orElseThrow();
    }
}
