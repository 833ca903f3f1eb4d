package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * Several peers have entered one row, and only some of their entries leave it or get a new name. The row goes on as the oldest of the others, and keeps
 * its edits.
 *
 * @param supported the births that have a support under this key now
 */
record Parting(Rel rel, List<Statement> inputs, List<Mark> marks, Stamps supported) {
    /** The lives at the end of the last transaction, as they have parted since. */
    List<Life> of(List<Life> lives) {
        List<Life> parted = new ArrayList<>(lives.size() + 1);
        for (Life row : lives) {
            Stamps entries =
                    row.births.size() > 1 && row.isEntered() ? row.entries().only(supported::has) : Stamps.NONE;
            Stamps renamed = entries.size() > 0
                    ? row.births.only(birth -> isRenamed(birth, mark -> isFor(mark, birth)))
                    : Stamps.NONE;
            Stamps staying = entries.only(birth -> !renamed.has(birth));
            Stamps back = row.births.only(birth -> supported.has(birth) && !renamed.has(birth));
            if (entries.size() == 0) {
                // An entry that had left earlier, and comes back as the others go, is another row.
                Stamps returning =
                        back.only(birth -> row.isEntered() && birth.origin() != row.birth.origin() && isEntry(birth));
                parted.add(row.only(row.births.only(birth -> !returning.has(birth)), Stamps.of(row.birth)));
                if (returning.size() > 0 && !row.isLive()) {
                    parted.add(row.only(returning, returning));
                }
            } else if (staying.size() == 0
                    && rel.naming != null
                    && entries.size() < row.entries().size()
                    && !row.entries()
                            .any(birth -> !isRenamed(birth, mark -> mark.birth().equals(birth)))) {
                // Some have got to the new name already. Each takes its own correction along, as a row's ghost does.
                Stamps ahead = row.entries().only(birth -> !entries.has(birth));
                parted.add(row.only(row.births.only(birth -> !ahead.has(birth)), entries));
                parted.add(row.only(ahead, ahead));
            } else if (staying.size() == 0 && byNewKey(entries).size() > 1) {
                byNewKey(entries).forEach(some -> parted.add(row.only(some, some)));
            } else if (staying.size() == 0) {
                parted.add(row.only(
                        row.births.only(birth -> !back.has(birth) || !isEntry(birth) || isPartOf(row, birth)),
                        entries));
            } else {
                parted.add(row.only(row.births.only(birth -> !renamed.has(birth)), staying));
                // One that had left may come back with a correction.
                Stamps leaving = row.entries().any(renamed::has)
                        ? row.entries().only(renamed::has)
                        : renamed.only(birth -> supported.has(birth) && isEntry(birth));
                if (leaving.size() > 0) {
                    // Those that have got to the new name already give it no birth.
                    parted.add(row.only(renamed, leaving.any(supported::has) ? leaving.only(supported::has) : leaving));
                }
            }
        }
        return parted;
    }

    /** Whether a support has been in the row all along as a part of an entry, as a thesis is in a student who has it as a column. */
    private static boolean isPartOf(Life row, Tau birth) {
        return row.isLive()
                && row.statements.stream()
                        .anyMatch(part -> part.claim().birth().equals(birth)
                                && !row.birthOf(part).equals(birth));
    }

    /** Those that corrections take to one key are together. All are, unless each has a correction of its own. */
    private Collection<Stamps> byNewKey(Stamps entries) {
        Map<List<Value>, Stamps> groups = new LinkedHashMap<>();
        for (Tau entry : entries.stream().toList()) {
            Life edits = new Life();
            edits.marks = State.minus(marks, mark -> !mark.birth().equals(entry));
            edits.patches = inputs.stream()
                    .map(Statement::claim)
                    .filter(patch -> !patch.exists() && patch.birth().equals(entry))
                    .toList();
            edits.statements = State.minus(
                    inputs,
                    input -> !input.claim().exists() || !input.claim().birth().equals(entry));
            Map<Integer, Value> key =
                    rel.isParent ? CorrectedKey.in(rel.naming != null ? rel.naming : rel.key, rel, edits) : Map.of();
            if (key.isEmpty()) {
                return List.of(entries);
            }
            groups.merge(List.copyOf(key.values()), Stamps.of(entry), Stamps::with);
        }
        return groups.values();
    }

    /** Whether an entry of a row of an earlier moment has since got another key, while the row has stayed. The row's corrections are no longer for it. */
    static boolean hasTakenAway(Tables now, Rel rel, Image.Witness entry) {
        Life was = entry.part().life();
        Tau birth = was.birthOf(entry.statement());
        return (hasStayed(now, rel, entry, birth) || hasANamesakeStayed(now, rel, entry))
                && now.world.find(rel.byBirth, List.of(Rel.entryOfBirth(birth))).stream()
                        .filter(key -> !key.equals(entry.part().key()))
                        .flatMap(key -> now.world.state(rel, key).lives(rel).stream())
                        .anyMatch(moved ->
                                moved.isMoved() && moved.entries().has(birth) && moved.left.isAfter(was.since));
    }

    /** A correction names the first entry of its row. Once that has left, it is for those that have stayed, whatever becomes of the other. */
    static List<Mark> forThoseThatStay(Rel rel, List<Life> lives, List<Mark> marks) {
        if (marks.isEmpty() || lives.isEmpty() || lives.getFirst().births.size() == 1) {
            return marks;
        }
        Life row = lives.getFirst();
        return marks.stream()
                .map(mark -> row.isLive()
                                && row.isEntered()
                                && mark.cell().isCorrection()
                                && rel.keyPlace[mark.column()] < 0
                                && !rel.isName(mark.column())
                                && mark.birth().origin() != row.birth.origin()
                                && row.marks.contains(mark)
                                && !row.entries().has(mark.birth())
                        ? new Mark(row.birth, mark.column(), mark.cell())
                        : mark)
                .toList();
    }

    /** What the ghost of such an entry still says is nothing to the row that has stayed. */
    static boolean isForAnEntryThatHasLeft(Claim patch, Life row, Stamps supported) {
        return patch.is(Claim.LATE)
                && patch.birth().isSome()
                && patch.birth().origin() != row.birth.origin()
                && !supported.has(patch.birth());
    }

    private static boolean hasStayed(Tables now, Rel rel, Image.Witness entry, Tau birth) {
        Stamps entries = entry.part().life().entries();
        return entries.size() > 1
                && Stream.concat(
                                Stream.of(entry.part().key()),
                                entries.stream()
                                        .flatMap(other ->
                                                now.world.find(rel.byBirth, List.of(Rel.entryOfBirth(other))).stream()))
                        .toList()
                        .stream()
                        .flatMap(key -> now.world.state(rel, key).lives(rel).stream()
                                .filter(later -> key.equals(entry.part().key()) || later.isLive()))
                        .anyMatch(stayed ->
                                stayed.births.has(birth) && !stayed.entries().has(birth));
    }

    private static boolean hasANamesakeStayed(Tables now, Rel rel, Image.Witness entry) {
        return rel.naming != null
                && now.world.state(rel, entry.part().key()).lives(rel).stream()
                        .anyMatch(ghost -> !ghost.isLive()
                                && ghost.birth.equals(entry.part().life().birth)
                                && namesakesOf(
                                                now,
                                                rel,
                                                new Image.Piece(entry.part().key(), ghost))
                                        .findAny()
                                        .isPresent());
    }

    /** Entries with ids of their own are stored apart, and are one row by their name. These were one with a ghost, and have outlasted it. */
    private static Stream<Life> namesakesOf(Tables now, Rel rel, Image.Piece ghost) {
        Life left = ghost.life();
        return now.before(left.left).spellings(rel, rel.key, ghost.key()).stream()
                .filter(key -> !key.equals(ghost.key()))
                .flatMap(key -> now.world.state(rel, key).lives(rel).stream())
                .filter(other -> other.isEntered()
                        && !other.births.any(left.births::has)
                        && other.since.isBefore(left.left)
                        && other.left.isAfter(left.left));
    }

    /** An edit of rows that are one by their name is written in each. It is taken out of one that leaves while another stays. */
    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        Tables now = speaker.tables;
        State item = now.world.sibling(rel, speaker.key);
        if (rel.naming == null
                || !item.txn.equals(speaker.txn)
                || item.lives(rel).isEmpty()) {
            return;
        }
        Life ghost = item.lives(rel).getFirst();
        if (ghost.isLive() || ghost.isDeleted || ghost.isRekeyed || !Sameness.hasMovedOn(now.world, rel, ghost)) {
            return;
        }
        List<Mark> theirs = namesakesOf(now, rel, new Image.Piece(speaker.key, ghost))
                .flatMap(other -> other.marks.stream())
                .toList();
        List<Mark> earlier = now.world.before(speaker.txn).sibling(rel, speaker.key).marks;
        theirs.stream()
                .filter(mark -> mark.cell().isCorrection())
                .map(Mark::stamp)
                .filter(edit -> edit.equals(speaker.txn)
                        || earlier.stream().anyMatch(mark -> mark.stamp().equals(edit)))
                .filter(edit ->
                        theirs.stream().noneMatch(mark -> mark.stamp().equals(edit) && rel.isName(mark.column())))
                .distinct()
                .sorted()
                .forEach(edit -> KeyedEdit.send(
                        speaker,
                        rel,
                        speaker.key,
                        State.UNDO,
                        new Claim(Tau.NONE, null, List.of(), edit, 0, 0, Tau.NONE, new Cell[0])));
    }

    private boolean isRenamed(Tau entry, Predicate<Mark> isForIt) {
        return IntStream.of(rel.naming != null ? rel.naming : rel.key)
                .anyMatch(column -> inputs.stream()
                                .map(Statement::claim)
                                .anyMatch(patch -> !patch.exists()
                                        && !patch.is(Claim.LATE | Claim.FOLLOWS)
                                        && patch.cell(column) instanceof Cell name
                                        && (patch.birth().equals(entry)
                                                || name.entries().has(entry))
                                        && isNewName(name)
                                        && !hasComeBackSince(entry, name.age()))
                        || marks.stream()
                                .anyMatch(mark ->
                                        mark.column() == column && isNewName(mark.cell()) && isForIt.test(mark)));
    }

    private static boolean isNewName(Cell name) {
        return name.kind() == Cell.Kind.ENTERED && !name.isInsert();
    }

    /** An own edit of format 17 or earlier names only the first entry that its author saw, and says how late the last one was, if it says anything. */
    private boolean isFor(Mark mark, Tau entry) {
        if (mark.cell().entries().size() > 0) {
            return mark.cell().entries().has(entry) && !hasComeBackSince(entry, mark.stamp());
        }
        Tau first = came(mark.birth()).equals(Tau.NEVER) ? mark.birth().txn() : came(mark.birth());
        Tau saw = mark.cell().saw();
        return !hasComeBackSince(entry, mark.stamp())
                && (mark.birth().equals(entry)
                        || saw.isNone()
                        || (came(entry).isAtMost(saw) && first.isBefore(came(entry))));
    }

    /** Whether an entry has been given this key again after a correction. */
    private boolean hasComeBackSince(Tau entry, Tau correction) {
        return inputs.stream()
                .map(Statement::claim)
                .anyMatch(claim -> claim.exists()
                        && claim.birth().equals(entry)
                        && claim.is(Claim.MOVED)
                        && claim.support().needs().last().isAfter(correction));
    }

    /** When an entry got this key, or never if it has left. */
    private Tau came(Tau entry) {
        return inputs.stream()
                .map(Statement::claim)
                .filter(claim -> claim.exists() && claim.birth().equals(entry))
                .map(claim -> claim.support().age())
                .max(Tau::compareTo)
                .orElse(Tau.NEVER);
    }

    private boolean isEntry(Tau birth) {
        return inputs.stream()
                .anyMatch(input -> input.isEntry() && input.claim().birth().equals(birth));
    }
}
