package org.crosswalk.core.meaning;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Two rows that one peer has entered as two stay two at every peer. So one keeps its key for as long as a correction would make it one with the other.
 * A child that only follows its parent is left to {@link Referents}.
 * Where the number is the key, readers see that too, and the row is listed as a collision. Where rows have ids, they see both with one number, and so a
 * transaction is held.
 */
public final class TakenKeys {
    private final Speaker speaker;
    private final World world;
    private final Rel rel;
    /** The rows that are being asked whether they leave. One that is asked again is in a swap, and does. */
    private final Set<Tau> asked = new HashSet<>();

    private TakenKeys(Speaker speaker) {
        this.speaker = speaker;
        world = speaker.tables.world;
        rel = speaker.rel;
    }

    static boolean mayBeIn(Rel rel, State item) {
        return rel.naming == null && (rel.isParent ? item.wasRenamed : rel.canBeRekeyed() && hasAMove(rel, item));
    }

    /** A move that is kept back shows in no row, so its coming or going must wake the speaker by itself. */
    static boolean haveSameMoves(Rel rel, State one, State other) {
        return rel.isParent
                || !(mayBeIn(rel, one) || mayBeIn(rel, other))
                || (one.inputs.equals(other.inputs) && one.marks.equals(other.marks));
    }

    private static boolean hasAMove(Rel rel, State item) {
        for (int i = 0; i < item.marks.size(); i++) {
            if (rel.keyPlace[item.marks.get(i).column()] >= 0
                    && isMove(item.marks.get(i).cell())) {
                return true;
            }
        }
        for (int i = 0; i < item.inputs.size(); i++) {
            Claim patch = item.inputs.get(i).claim();
            for (int place = 0; !patch.exists() && place < rel.key.length; place++) {
                if (isMove(patch.cell(rel.key[place]))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isMove(@Nullable Cell key) {
        return key != null && key.verb() == Cell.Verb.CORRECTION;
    }

    /** Whether a correction has given a row, or would give it, the key of another. */
    public static boolean collides(Image row) {
        Rel rel = row.rel();
        return keepsBack(row.life()) || (rel.isParent && (hasComeAsAnother(rel, row.life()) || wasMergedHere(row)));
    }

    private static boolean wasMergedHere(Image row) {
        return row.rel().naming != null
                && row.witnesses().size() > 1
                && correctedAt(row).isSome()
                && row.witnesses().stream()
                        .anyMatch(other -> !other.part()
                                        .equals(row.witnesses().getFirst().part())
                                && areTwoOfOnePeer(
                                        row.witnesses().getFirst().part().life().statements,
                                        other.part().life().statements));
    }

    /** Its corrector does not have the other row, and passes it on under that one's number. */
    private static boolean hasComeAsAnother(Rel rel, Life life) {
        return life.births.size() > 1
                && life.statements.stream()
                        .filter(support -> Arrays.stream(rel.naming != null ? rel.naming : rel.key)
                                .anyMatch(column -> support.claim().cell(column) instanceof Cell name
                                        && name.verb() == Cell.Verb.CORRECTION))
                        .anyMatch(corrected -> life.statements.stream()
                                .anyMatch(other -> areTwoOfOnePeer(List.of(corrected), List.of(other))));
    }

    static boolean keepsBack(Life life) {
        for (int i = 0; i < life.patches.size(); i++) {
            if (life.patches.get(i).is(Claim.KEPT_BACK)) {
                return true;
            }
        }
        return life.statements.getFirst().claim().is(Claim.KEPT_BACK);
    }

    /** Returns the births of the children that it keeps back. Their patches also have the present names of their parents. */
    static Stamps speak(Speaker speaker) {
        Rel rel = speaker.rel;
        State item = speaker.tables.world.sibling(rel, speaker.key);
        Stamps children = Stamps.NONE;
        for (Life life : mayBeIn(rel, item) ? Lives.asWritten(item, rel) : List.<Life>of()) {
            if (isStoredHere(life) && new TakenKeys(speaker).isKeptBack(speaker.key, life)) {
                Cell[] cells = new Cell[rel.width];
                Tables before = speaker.tables.before(movedAt(rel, life));
                Map<Integer, Value> was = before.world.sibling(rel, speaker.key).correctedKey(rel, life.birth);
                Map<Integer, Value> is = CorrectedKey.of(rel, life);
                for (int column : rel.isParent ? is.keySet() : Sets.union(is.keySet(), was.keySet())) {
                    cells[column] = formerNumber(speaker, life, column, before, was);
                }
                if (!rel.isParent) {
                    Claim former = Claim.patch(life.birth, Claim.FOLLOWS, cells.clone());
                    Life unmoved = life.with(life.statements, State.plus(life.patches, former), life.marks);
                    Cell[] followed = new Referents(speaker).followed(new Image.Piece(speaker.key, unmoved));
                    Arrays.setAll(cells, column -> followed[column] != null ? followed[column] : cells[column]);
                    children = children.with(Stamps.of(life.birth));
                }
                speaker.give(new Given(
                        speaker.plan.self,
                        Plan.SCOUT,
                        speaker.key,
                        List.of(new Value.Int(rel.index), Value.NULL),
                        0,
                        speaker.source(~life.birth.next().hash()),
                        Claim.patch(life.birth, Claim.FOLLOWS | Claim.KEPT_BACK, cells)));
            }
        }
        return children;
    }

    /** The one that it had before the correction. If an earlier correction had given it that, its first may be somebody else's by now. */
    private static Cell formerNumber(
            Speaker speaker, Life life, int column, Tables before, Map<Integer, Value> corrected) {
        Rel rel = speaker.rel;
        Value stored = speaker.key.get(rel.keyPlace[column]);
        List<Value> key = new ArrayList<>(speaker.key);
        corrected.forEach((c, value) -> key.set(rel.keyPlace[c], value));
        return Stream.ofNullable(before.row(rel, List.copyOf(key)))
                .filter(was -> was.life().births.has(life.birth))
                .map(was -> was.winner(column))
                .filter(Cell::isCorrection)
                .map(number -> number.with(
                        number.value(), number.value().equals(stored) ? Cell.Kind.REPLACED : Cell.Kind.ENTERED))
                .findFirst()
                .orElseGet(() -> life.statements
                        .getFirst()
                        .claim()
                        .support()
                        .asKey(speaker.key, rel.keyPlace[column])
                        .replaced());
    }

    private static boolean isStoredHere(Life life) {
        return life.statements.stream()
                .anyMatch(support ->
                        !support.isOwnUnderACorrectedKey() && !support.claim().is(Claim.REKEYED));
    }

    private boolean isKeptBack(List<Value> stored, Life mover) {
        if (movedAt(rel, mover).isNone() || !asked.add(mover.birth)) {
            return false;
        }
        List<Value> wanted = wanted(stored, mover);
        List<List<Value>> spellings = rel.isParent ? List.of(wanted) : speaker.tables.spellings(rel, rel.key, wanted);
        return spellings.stream().anyMatch(key -> isTaken(key, mover));
    }

    private boolean isTaken(List<Value> wanted, Life mover) {
        return Lives.asWritten(world.state(rel, wanted), rel).stream()
                .anyMatch(other -> areTwoOfOnePeer(mover.statements, lessPartsOf(mover, other))
                        && (isStoredHere(other)
                                ? (wanted(wanted, other).equals(wanted)
                                        ? !hasComeBackLater(other, mover)
                                        : isKeptBack(wanted, other))
                                : staysAt(wanted, other)
                                        && hasComeFirst(
                                                other.statements.getFirst().claim(), mover)));
    }

    /** The entries of a row, or the rows that it is made from, may follow its move one by one. */
    private List<Statement> lessPartsOf(Life mover, Life holder) {
        return rel.isParent ? holder.statements : State.minus(holder.statements, support -> support.isOf(mover.births));
    }

    private boolean hasComeBackLater(Life holder, Life mover) {
        return movedAt(rel, holder).isAfter(movedAt(rel, mover));
    }

    /** An exam's key is free for another once it has been moved, so moving it back counts too. A child that only follows its parent has not moved. */
    private static Tau movedAt(Rel rel, Life life) {
        return rel.isParent ? CorrectedKey.movedAt(rel, life) : CorrectedKey.chosenAt(rel, life);
    }

    /** A row leaves a corrected key only a round after it has got another where it is stored. */
    private boolean staysAt(List<Value> key, Life shown) {
        List<Value> stored =
                shown.statements.getFirst().claim().homes().getFirst().key();
        return Lives.asWritten(world.state(rel, stored), rel).stream()
                .anyMatch(life ->
                        life.births.has(shown.birth) && (wanted(stored, life).equals(key) || isKeptBack(stored, life)));
    }

    private List<Value> wanted(List<Value> stored, Life life) {
        List<Value> key = new ArrayList<>(stored);
        CorrectedKey.of(rel, life).forEach((column, value) -> key.set(rel.keyPlace[column], value));
        if (!rel.isParent) {
            Cell[] followed = new Referents(speaker).followed(new Image.Piece(stored, life));
            for (int column : rel.key) {
                if (followed[column] instanceof Cell parent) {
                    key.set(rel.keyPlace[column], parent.value());
                }
            }
        }
        return List.copyOf(key);
    }

    /** Of two rows that corrections give one key. A child that only follows its parent there was first. */
    private boolean hasComeFirst(Claim rival, Life mover) {
        Tau theirs = Arrays.stream(rel.key)
                .mapToObj(column -> rival.cell(column) instanceof Cell cell && (rel.isParent || isMove(cell))
                        ? cell.age()
                        : Tau.NONE)
                .reduce(Tau.NONE, Tau::max);
        return theirs.isBefore(movedAt(rel, mover));
    }

    /** For mappings: a row with an id, without a corrected name that another row has. The corrector itself may merge it with one that it sees. */
    static Image lessTakenName(Tables tables, Image row) {
        Rel rel = row.rel();
        Tau corrected = correctedAt(row);
        if (corrected.isNone() || !row.life().isLive()) {
            return row;
        }
        Tables asEntered = new Tables(tables.plan, tables.world, true);
        List<Value> name = row.at(rel.byName().columns());
        boolean isTaken = !name.contains(Value.NULL)
                && asEntered.keys(rel.byName(), name).stream().anyMatch(key -> mayBeAnother(tables.world, row, key))
                && asEntered.find(rel.byName(), name).stream()
                        .anyMatch(other -> other.at(rel.byName().columns()).equals(name)
                                && correctedAt(other).isBefore(corrected)
                                && !wasMeantToMerge(row, other)
                                && areTwoOfOnePeer(supportsOf(row), supportsOf(other)));
        if (!isTaken) {
            return row;
        }
        Image former =
                row.less((column, cell) -> rel.isName(column) && cell.age().equals(corrected));
        return former.at(rel.byName().columns()).contains(Value.NULL) ? row : former;
    }

    /** Merging the rows under a name is dear, and mostly they are only this one under its other codes. */
    private static boolean mayBeAnother(World world, Image row, List<Value> key) {
        return row.parts().stream()
                        .noneMatch(part -> part.life().isLive() && part.key().equals(key))
                && world.state(row.rel(), key).live(row.rel()) instanceof Life other
                && areTwoOfOnePeer(supportsOf(row), other.statements);
    }

    /** Whether this peer has given it the name of a row that it saw. Format 14 and earlier did not note that. */
    private static boolean wasMeantToMerge(Image row, Image other) {
        return Arrays.stream(row.rel().byName().columns())
                .filter(column -> row.winner(column).isCorrection()
                        && row.winner(column).route().size() == 1)
                .anyMatch(column -> other.winner(column)
                        .age()
                        .isAtMost(
                                other.support().isEnteredSinceFormat15()
                                        ? row.winner(column).saw()
                                        : row.winner(column).age()));
    }

    /** When a correction last gave a row the name that it has, or 0. */
    private static Tau correctedAt(Image row) {
        Tau last = Tau.NONE;
        for (int column : row.rel().byName().columns()) {
            last = row.winner(column).verb() == Cell.Verb.CORRECTION
                    ? Tau.max(last, row.winner(column).age())
                    : last;
        }
        return last;
    }

    private static List<Statement> supportsOf(Image row) {
        return row.witnesses().stream().map(Image.Witness::statement).toList();
    }

    static boolean areTwoOfOnePeer(List<Statement> some, List<Statement> others) {
        List<Tau> these = inserts(some);
        List<Tau> those = inserts(others);
        return these.stream().noneMatch(those::contains)
                && these.stream().anyMatch(one -> those.stream().anyMatch(other -> other.origin() == one.origin()));
    }

    /** A row that is gathered or only mentioned is nothing but its key. */
    private static List<Tau> inserts(List<Statement> supports) {
        return supports.stream()
                .map(Statement::claim)
                .filter(support -> support.birth().isSome() && support.latest().isSome() && !support.is(Claim.MENTION))
                .map(Claim::birth)
                .toList();
    }
}
