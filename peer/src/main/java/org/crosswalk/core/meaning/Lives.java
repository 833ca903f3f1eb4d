package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Sorts an item's inputs into rows: the lives now, from the lives at the end of the last transaction. */
final class Lives {
    /** Of the ghosts that nobody has edited, and of a row's births that nothing speaks of, only the latest are remembered. */
    private static final int PLAIN_GHOSTS = 4;

    private static final int IDLE_BIRTHS = 32;

    private final State state;
    private final Rel rel;
    private final List<Statement> inputs;
    private final List<Mark> marks;

    private Lives(State state, Rel rel) {
        this.state = state;
        this.rel = rel;
        inputs = rel.authors.tainted(state.inputs);
        marks = rel.authors.taintedMarks(state.marks);
    }

    /** The live one first, and then the ghosts from the latest to the earliest. */
    static List<Life> of(State state, Rel rel) {
        return new Lives(state, rel).all();
    }

    private List<Life> all() {
        Stamps supported = rel.isBindings ? Stamps.of(Binding.BIRTH) : Stamps.NONE;
        for (Statement input : inputs) {
            if (input.claim().exists() && rel.trusts(input.claim().support())) {
                supported = supported.with(
                        state.erasures.isEmpty()
                                ? input.births()
                                : input.births().only(birth -> counts(input, birth)));
            }
        }
        List<Life> rekeyed = List.of();
        for (Life old : state.settled) {
            if (rel.canMove && inputs.size() > 1 && isRekeyed(old)) {
                rekeyed = State.plus(rekeyed, old);
                supported = supported.only(birth -> !old.births.has(birth));
            }
        }
        List<Life> lives = new ArrayList<>(state.settled.size() + 1);
        if (supported.size() > 0) {
            lives.add(live(supported));
        }
        int plainGhosts = 0;
        for (Life old : state.settled) {
            Life ghost = goesOn(old, supported) ? null : ghost(old, rekeyed.contains(old));
            if (ghost != null
                    && !ghost.statements.isEmpty()
                    && (ghost.isHidden
                            || !ghost.marks.isEmpty()
                            || !ghost.patches.isEmpty()
                            || ++plainGhosts <= PLAIN_GHOSTS)) {
                lives.add(ghost);
            }
        }
        return lives;
    }

    /**
     * A row that was deleted at its origin comes back only with its first birth, and a mention does not keep it. One that an edition
     * gives in another way is the same row, whatever its birth.
     */
    private boolean goesOn(Life old, Stamps supported) {
        if (state.txn.isEdition() && old.isLive() && supported.size() > 0) {
            return true;
        }
        return old.births.any(birth -> supported.has(birth)
                && (birth.equals(old.birth)
                        || (!old.isDead && !(state.buried.has(old.birth) && isOnlyMentioned(birth)))));
    }

    private boolean isOnlyMentioned(Tau birth) {
        return state.inputs.stream()
                .noneMatch(input -> input.claim().exists()
                        && !input.claim().is(Claim.MENTION)
                        && input.births().has(birth));
    }

    private boolean counts(Statement statement, Tau birth) {
        for (Erasure erasure : state.erasures) {
            if (erasure.birth().equals(birth)
                    && erasure.column() == Erasure.ROW
                    && statement.claim().latest().isAtMost(erasure.until())
                    && (statement.isOwn() || erasure.isOwn())) {
                return false;
            }
        }
        return true;
    }

    private Tau erasedUntil(Tau birth, int column) {
        Tau until = Tau.NONE;
        for (Erasure erasure : state.erasures) {
            until = erasure.birth().equals(birth) && erasure.column() == column
                    ? Tau.max(until, erasure.until())
                    : until;
        }
        return until;
    }

    /** A birth that is supported brings back the births that it has shown with, and so their edits. */
    private Life live(Stamps supported) {
        Life life = new Life();
        life.births = supported;
        Life first = null;
        for (Life old : state.settled) {
            if (goesOn(old, supported)) {
                first = first == null ? old : first;
                life.births = life.births.with(old.births);
            }
        }
        life.birth = first != null
                ? first.birth
                : supported.size() == 1
                        ? supported.get(0)
                        : supported.stream()
                                .filter(birth -> !isOnlyMentioned(birth))
                                .findFirst()
                                .orElse(supported.get(0));
        if (life.births.size() > supported.size() + IDLE_BIRTHS) {
            Tau oldestKept = life.births.get(life.births.size() - IDLE_BIRTHS / 2);
            life.births = life.births.only(
                    birth -> birth.equals(life.birth) || birth.isAtLeast(oldestKept) || state.speaksOf(birth));
        }
        life.statements = new ArrayList<>(inputs.size());
        attachEdits(life);
        for (Statement input : inputs) {
            if (!input.claim().exists()
                    || !rel.trusts(input.claim().support())
                    || (input.isOwn() && !counts(input, input.claim().birth()))) {

            } else if (input.isOf(life.births)) {
                life.statements.add(lessErased(input));
            } else {
                life.patches = State.plus(life.patches, saidAfterItsDelete(input));
            }
        }
        Life former = first != null && first.isLive() ? first : null;
        order(life, former != null ? former.statements : List.of());
        life.since = former != null ? former.since : state.txn;
        if (former != null) {
            life.homes = former.homes;
            life.route = former.route;
        } else if (!rel.isBindings) {
            life.homes = life.statements.getFirst().claim().homes();
            life.route = life.statements.getFirst().claim().route();
        }
        return life;
    }

    /** That counts if the key is in use again. */
    private Claim saidAfterItsDelete(Statement hidden) {
        Tau until = erasedUntil(hidden.births().last(), Erasure.ROW);
        return Claim.patch(
                Tau.NONE,
                0,
                Arrays.stream(hidden.claim().cells())
                        .map(cell -> cell != null && cell.age().isAfter(until) ? cell : null)
                        .toArray(Cell[]::new));
    }

    /** Every copy of such a row is made from this one, so its end is as good as a delete at its origin. */
    private boolean hasNoOtherWayOut(Life life) {
        return !rel.soleSources.isEmpty()
                && life.birth.origin() == rel.peer
                && life.route.tables().anyMatch(rel.soleSources::get)
                && life.route.tables().count() == 2;
    }

    private Life ghost(Life old, boolean isRekeyed) {
        Life ghost = new Life();
        ghost.isRekeyed = isRekeyed;
        ghost.birth = old.birth;
        ghost.births = old.births;
        ghost.homes = old.homes;
        ghost.route = old.route;
        ghost.since = old.since;
        ghost.left = Tau.min(old.left, state.txn);
        ghost.statements = new ArrayList<>();
        for (Statement input : inputs) {
            if (input.claim().exists()
                    && input.isOf(old.births)
                    && rel.trusts(input.claim().support())) {
                ghost.statements.add(lessErased(input));
                ghost.isHidden |= !isRekeyed && !input.isOwn();
                ghost.isDead |= !isRekeyed && input.isOwn();
            }
        }
        if (!ghost.isHidden && !isRekeyed) {
            rel.authors.tainted(old.statements).stream()
                    .filter(last -> !last.isOwn())
                    .forEach(ghost.statements::add);
        }
        ghost.isDead = (ghost.isDead || old.isDead || hasNoOtherWayOut(old) || state.buried.has(old.birth))
                && !ghost.isHidden
                && !isRekeyed;
        ghost.isDeleted = !state.erasures.isEmpty()
                && ghost.statements.stream().noneMatch(one -> one.births().any(birth -> counts(one, birth)));
        attachEdits(ghost);
        order(ghost, old.statements);
        return ghost;
    }

    private Statement lessErased(Statement statement) {
        if (state.erasures.isEmpty() || !statement.isOwn()) {
            return statement;
        }
        Claim claim = statement.claim();
        Cell[] cells = claim.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            cells[c] = claim.latest().isAfter(erasedUntil(claim.birth(), c)) || cells[c] == null
                    ? cells[c]
                    : cells[c].with(Value.NULL, Cell.Kind.NULL);
        }
        return Statement.of(statement.source(), claim.withCells(cells));
    }

    /** A delete ends this peer's edits too, but for corrections that may have gone home. */
    private void attachEdits(Life life) {
        for (Statement input : inputs) {
            if (!input.claim().exists() && input.isOf(life.births)) {
                life.patches = State.plus(life.patches, input.claim());
            }
        }
        for (Mark mark : marks) {
            boolean mayBeHomes = mark.cell().isCorrection() && rel.isCircling[mark.column()];
            if (life.births.has(mark.birth())
                    && mark.stamp().isAfter(erasedUntil(mark.birth(), mark.column()))
                    && (mayBeHomes || mark.stamp().isAfter(erasedUntil(mark.birth(), Erasure.ROW)))) {
                life.marks = State.plus(life.marks, mark);
            }
        }
    }

    /** A parent's supports keep the places that they had, so that one more changes nothing in its children. */
    private void order(Life life, List<Statement> seniors) {
        if (rel.isParent && life.isLive() && !life.patches.isEmpty()) {
            life.patches.removeIf(patch -> isStated(patch, life.statements));
        }
        if (life.patches.size() > 1) {
            life.patches.sort(Comparator.comparingInt(Claim::hashCode));
        }
        if (life.statements.size() > 1) {
            // Round a recursion the shallowest must speak, since deductions take their depth from it.
            boolean keepsPlaces = rel.isParent && !rel.atlas.recursion.isAround(rel.id);
            life.statements.sort(keepsPlaces ? (one, other) -> compareAsParents(one, other, seniors) : Statement.ORDER);
            boolean mayRepeatMembers = rel.isParent && !life.isDisputed(rel);
            for (int i = 1; i < life.statements.size(); i++) {
                Statement statement = life.statements.get(i);
                boolean mayRepeat = statement.claim().is(Claim.DEDUCED)
                        || (rel.isParent
                                && (mayRepeatMembers || statement.members().size() == 0));
                if (mayRepeat && isRepetition(statement, life.statements.subList(0, i))) {
                    life.statements.remove(i--);
                }
            }
        }
    }

    /** A return that brings only inserts which a support has brought already is no news either. */
    private static boolean isStated(Claim patch, List<Statement> statements) {
        for (int c = 0; c < patch.cells().length; c++) {
            Cell theirs = patch.cell(c);
            boolean isStated = theirs == null;
            for (int i = 0;
                    !isStated && theirs != null && theirs.isInsert() && theirs.next() == null && i < statements.size();
                    i++) {
                isStated = statements.get(i).claim().cell(c) instanceof Cell mine
                        && !mine.route().isCopy
                        && mine.age().equals(theirs.age())
                        && mine.kind() == theirs.kind()
                        && mine.taint().equals(theirs.taint())
                        && mine.value().equals(theirs.value());
            }
            if (!isStated) {
                return false;
            }
        }
        return true;
    }

    /** Of those that have come the same way, the one with the later values is the first. */
    private static int compareAsParents(Statement one, Statement other, List<Statement> seniors) {
        int order = one.claim().support().taint().size()
                - other.claim().support().taint().size();
        order = order != 0 ? order : Boolean.compare(other.isOwn(), one.isOwn());
        order = order != 0 ? order : place(one, seniors) - place(other, seniors);
        order = order != 0 ? order : one.claim().depth() - other.claim().depth();
        order = order != 0
                ? order
                : one.claim().support().age().compareTo(other.claim().support().age());
        order = order != 0 ? order : one.claim().birth().compareTo(other.claim().birth());
        for (int c = 0;
                order == 0
                        && c
                                < Math.max(
                                        one.claim().cells().length,
                                        other.claim().cells().length);
                c++) {
            order = compareByNews(other.claim().cell(c), one.claim().cell(c));
        }
        for (int i = 0; order == 0 && i < seniors.size(); i++) {
            order = Boolean.compare(
                    seniors.get(i).claim().equals(other.claim()),
                    seniors.get(i).claim().equals(one.claim()));
        }
        return order != 0 ? order : Statement.ORDER.compare(one, other);
    }

    /** The latest update, then the earliest insert, then nothing. */
    private static int compareByNews(@Nullable Cell one, @Nullable Cell other) {
        int weight = weight(one);
        return one == null || other == null || weight != weight(other) || weight == -2
                ? weight - weight(other)
                : weight * Integer.signum(one.age().compareTo(other.age()));
    }

    private static int weight(@Nullable Cell cell) {
        return cell == null || cell.kind() != Cell.Kind.ENTERED ? -2 : cell.isInsert() ? -1 : 1;
    }

    private static int place(Statement statement, List<Statement> seniors) {
        int place = 0;
        while (place < seniors.size()
                && seniors.get(place) != statement
                && !seniors.get(place).claim().hasSupportOf(statement.claim())) {
            place++;
        }
        return place;
    }

    /** A parent that comes once more, by a route that opens no further way, is no news to its children. Nor is a deeper deduction. */
    private boolean isRepetition(Statement statement, List<Statement> better) {
        List<Claim> alike = new ArrayList<>();
        for (Statement other : better) {
            if (saysAllOf(other.claim(), statement.claim())) {
                alike.add(other.claim());
            }
        }
        for (int table : alike.isEmpty() ? new int[0] : rel.targets) {
            int place = Route.place(table, -1);
            if (alike.getFirst().route().visited(place, false)
                    && !statement.claim().route().visited(place, false)
                    && alike.stream().allMatch(claim -> claim.route().visited(place, false))) {
                return false;
            }
        }
        return !alike.isEmpty()
                && (statement.members().size() == 0
                        || statement.claim().is(Claim.DEDUCED)
                        || !isFirstFromAnInheritor(statement.claim(), better));
    }

    /** A value is not returned to a child that states it, so it must be known which tables' children do. */
    private boolean isFirstFromAnInheritor(Claim claim, List<Statement> better) {
        for (int c = 0; c < rel.width; c++) {
            for (int table : claim.cell(c) == null ? new int[0] : rel.inheritors[c]) {
                boolean isFirst =
                        claim.cell(c) instanceof Cell said && said.route().touches(table);
                for (int i = 0; isFirst && i < better.size(); i++) {
                    isFirst = better.get(i).members().size() == 0
                            || !(better.get(i).claim().cell(c) instanceof Cell cell
                                    && cell.route().touches(table));
                }
                if (isFirst) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean saysAllOf(Claim one, Claim other) {
        for (int c = 0; c < other.cells().length; c++) {
            Cell mine = one.cell(c);
            Cell theirs = other.cell(c);
            if (theirs != null
                    && (mine == null
                            || theirs.next() != null
                            || mine.kind() != theirs.kind()
                            || !mine.taint().equals(theirs.taint())
                            || !(mine.age().equals(theirs.age())
                                    ? mine.value().equals(theirs.value())
                                    : makesStale(mine, theirs, c)))) {
                return false;
            }
        }
        return (other.is(Claim.DEDUCED) || (one.birth().equals(other.birth()) && one.flags() == other.flags()))
                && one.support().taint().equals(other.support().taint());
    }

    /** One peer has entered both. Either it has updated the other value since, or it has only inserted this one once more. */
    private boolean makesStale(Cell mine, Cell theirs, int column) {
        if (mine.author().origin() != theirs.author().origin()
                || mine.needs().size() > 1
                || theirs.isCorrection()
                || mine.route().isCopy) {
            return false;
        } else if (!mine.isInsert()) {
            return mine.age().isAfter(theirs.age());
        }
        return theirs.isInsert() && mine.value().equals(theirs.value()) && !isGainsaid(mine, theirs.age(), column);
    }

    private boolean isGainsaid(Cell said, Tau until, int column) {
        for (Mark mark : state.marks) {
            if (mark.column() == column && mark.stamp().isBefore(until)) {
                return true;
            }
        }
        for (Statement input : state.inputs) {
            if (input.claim().cell(column) instanceof Cell cell
                    && cell.kind() == Cell.Kind.ENTERED
                    && !cell.value().equals(said.value())) {
                return true;
            }
        }
        return false;
    }

    /** Whether a return gives one of an own row's key columns a value that beats the insert. */
    private boolean isRekeyed(Life old) {
        for (Statement own : inputs) {
            if (own.isOwn() && own.isOf(old.births) && counts(own, own.claim().birth())) {
                for (Statement patch : inputs) {
                    for (int column : rel.key) {
                        if (!patch.claim().exists()
                                && patch.isOf(old.births)
                                && patch.claim().cell(column) instanceof Cell cell
                                && rel.beatsInsert(cell, own.claim().support())) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }
}
