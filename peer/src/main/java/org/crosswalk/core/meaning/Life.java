package org.crosswalk.core.meaning;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One of the rows that have had a key: the one that is there, or a ghost. It does not change once {@link Lives} has made it. */
public final class Life {
    public static final Tau NOW = Tau.NEVER;

    /** The oldest birth, which mappings pass on, and all that it answers to. */
    Tau birth = Tau.NONE;

    Stamps births = Stamps.NONE;
    Tau since = Tau.NONE;
    Tau left = NOW;
    /** If it has come back: the first and the last few earlier times at which it came, and at which it left. */
    Stamps arrivals = Stamps.NONE, departures = Stamps.NONE;

    /** Its supports, the best first. A ghost keeps the last that it had. */
    List<Statement> statements = List.of();

    List<Claim> patches = List.of();
    List<Mark> marks = List.of();
    /** The NULLs of others that this peer has accepted. They also end what it has typed under the row's earlier keys. */
    List<Erasure> clearings = List.of();
    /** See {@link EndedRows#of}. */
    List<Erasure> endedRows = List.of();
    /** It was deleted here, as opposed to having lost its support. */
    boolean isDeleted;
    /** When that was. It has left again since, if an insert that had brought it back was undone. */
    Tau deletedAt = NOW;
    /** A ghost that neighbours still claim. */
    boolean isHidden;
    /** It was deleted at its origin. */
    boolean isDead;
    /** An own row whose key has been corrected. It takes all edits here, and shows under the new key. */
    boolean isRekeyed;
    /** A later correction has given it its stored key again. */
    boolean isBackFromACorrectedKey;
    /** Several peers have entered it, and an entry has been under another key. */
    boolean mayHaveRejoined;
    /** Those that it began with. */
    List<Home> homes = List.of();

    Route route = Route.EMPTY;
    /** Its merge, kept for when no other life joins it. */
    @Nullable
    Image alone;

    /** In its place if that has a long text of the past, which must not stay in the heap. */
    @Nullable
    WeakReference<Image> weaklyAlone;
    /** That merge is the whole row: it has not moved, and has no placeholder to resolve. */
    boolean isFinal;

    public boolean isLive() {
        return left.equals(NOW);
    }

    /** The last insert that has said something new of it. */
    public Tau entered() {
        return statements.stream().map(support -> support.claim().entered()).reduce(Tau.NONE, Tau::max);
    }

    /** When the last of its supports got this key. */
    public Tau lastCame() {
        return statements.stream()
                .map(support -> support.claim().support().age())
                .reduce(Tau.NONE, Tau::max);
    }

    /** When it got its present name. An own row with an id does so under the key that it has. */
    Tau lastNamed(Rel rel) {
        Stream<Cell> typed =
                marks.stream().filter(mark -> rel.isName(mark.column())).map(Mark::cell);
        Stream<Cell> corrected = patches.stream()
                .flatMap(patch ->
                        IntStream.range(0, rel.width).filter(rel::isName).mapToObj(patch::cell))
                .filter(name -> name != null && name.isCorrection());
        return Stream.concat(typed, corrected).map(Cell::age).reduce(since, Tau::max);
    }

    /** Whether whatever supports it beside own inserts is only gathered. */
    boolean hasNoOtherEntry() {
        return statements.stream().allMatch(support -> support.isOwn() || !support.isEntry());
    }

    /** Whether this birth is that of an own insert, and no other insert goes by it. */
    boolean isOwnAlone(Tau entry) {
        List<Statement> alike =
                State.minus(statements, other -> !other.claim().birth().equals(entry));
        return alike.stream()
                .anyMatch(own -> own.isOwn()
                        && alike.stream()
                                .allMatch(other ->
                                        other.claim().root().equals(own.claim().root())));
    }

    /** Whether it was entered here, and no other insert supports it. */
    public boolean isOnlyOwn() {
        return statements.stream()
                .anyMatch(own -> own.isOwn()
                        && statements.stream()
                                .allMatch(other ->
                                        other.claim().root().equals(own.claim().root())));
    }

    /** The birth by which other peers know one of its supports. Of several entries each keeps its own, so that they can part again. */
    public Tau birthOf(Statement support) {
        for (int i = 0;
                support.claim().birth().origin() != birth.origin() && support.isEntry() && i < statements.size();
                i++) {
            if (statements.get(i).isEntry() && statements.get(i).claim().birth().equals(birth)) {
                return support.claim().birth();
            }
        }
        return birth;
    }

    /** Whether its birth is that of an entry, and not of a row that it was gathered from. */
    boolean isEntered() {
        return statements.stream()
                .anyMatch(
                        support -> support.isEntry() && support.claim().birth().equals(birth));
    }

    /** The births by which other peers know it. */
    public Stamps entries() {
        Stamps entries = Stamps.NONE;
        for (Statement support : statements) {
            Tau entry = birthOf(support);
            entries = entries.has(entry) ? entries : entries.with(Stamps.of(entry));
        }
        return entries;
    }

    /** The same, with those that its supports only stand for. */
    Stamps allEntries() {
        return statements.stream()
                .map(support -> support.claim().support().entries())
                .reduce(entries(), Stamps::with);
    }

    /** Whether it has entries that have not come by themselves. See {@link Claimant#MOST_ENTRIES}. */
    boolean standsForOthers() {
        for (int i = 0; i < statements.size(); i++) {
            if (statements.get(i).claim().support().entries().size() > 0) {
                return true;
            }
        }
        return false;
    }

    Life with(List<Statement> supports, List<Claim> otherPatches, List<Mark> otherMarks) {
        Life same = new Life();
        same.birth = birth;
        same.births = births;
        same.since = since;
        same.left = left;
        same.arrivals = arrivals;
        same.departures = departures;
        same.statements = supports;
        same.patches = otherPatches;
        same.marks = otherMarks;
        same.clearings = clearings;
        same.isDeleted = isDeleted;
        same.deletedAt = deletedAt;
        same.isHidden = isHidden;
        same.isDead = isDead;
        same.isRekeyed = isRekeyed;
        same.isBackFromACorrectedKey = isBackFromACorrectedKey;
        same.mayHaveRejoined = mayHaveRejoined;
        same.homes = homes;
        same.route = route;
        return same;
    }

    /** A ghost of one entry that has left it, with only the edits of values. */
    Life editsFor(Tau entry, Rel rel) {
        Life ghost = new Life();
        ghost.birth = entry;
        ghost.births = Stamps.of(entry);
        ghost.since = since;
        ghost.left = since;
        ghost.statements = statements;
        ghost.marks = State.minus(marks, mark -> !rel.isValue(mark.column()));
        ghost.patches = patches.stream()
                .filter(patch -> !patch.is(Claim.FOLLOWS))
                .map(patch -> patch.less((column, _) -> !rel.isValue(column)))
                .toList();
        ghost.clearings = clearings;
        return ghost;
    }

    /** What it would have been with only some of its births, and as the first of these entries. */
    Life only(Stamps some, Stamps entries) {
        if (some.equals(births) && entries.has(birth)) {
            return this;
        }
        Life part = new Life();
        part.births = some;
        part.birth = entries.has(birth) ? birth : entries.get(0);
        part.since = since;
        part.left = left;
        part.isDead = isDead;
        part.arrivals = arrivals;
        part.departures = departures;
        part.statements = State.minus(statements, support -> !support.isOf(some));
        part.homes = homes;
        part.route = route;
        return part;
    }

    /** Whether an edit names it. Once an own entry has gone, a correction under its key is for another peer's entry, wherever that is by then. */
    boolean isNamedBy(Mark mark) {
        return births.has(mark.birth())
                && !(isDead
                        && mark.cell().isCorrection()
                        && mark.stamp().isAfter(left)
                        && statements.stream()
                                .allMatch(own -> own.isOwn()
                                        && own.claim().birth().origin()
                                                != mark.birth().origin()));
    }

    /** The first own support, and the entries of other peers. */
    List<Statement> entriesBesideOwn() {
        Statement own = statements.stream().filter(Statement::isOwn).findFirst().orElseThrow();
        return State.minus(
                statements,
                other -> !other.equals(own)
                        && (other.isOwn() || !other.isEntry() || birthOf(other).equals(birthOf(own))));
    }

    /** That of the entry which was made here, if there is one. */
    public Tau ownBirth() {
        return statements.stream()
                .filter(Statement::isOwn)
                .findFirst()
                .map(this::birthOf)
                .orElse(birth);
    }

    /** See {@link Claim#identity}. */
    public Value identity() {
        return gatheredFor().isSome() ? Rel.entryOfBirth(gatheredFor()) : identityOf(birth);
    }

    /** If nobody has entered it: the birth of the parent that the rows name which it is gathered from. Else 0. */
    Tau gatheredFor() {
        Tau parent = Tau.NONE;
        for (int i = 0; i < statements.size(); i++) {
            if (statements.get(i).isEntry()) {
                return Tau.NONE;
            }
            parent = parent.isSome() ? parent : statements.get(i).claim().gatheredFor();
        }
        return parent;
    }

    /** A ghost with only its edits of the columns that do not say who it is. */
    Life lessEditsOfItsName(Rel rel) {
        IntPredicate isName = column -> rel.keyPlace[column] >= 0 || rel.isName(column);
        Life rest = new Life();
        rest.birth = birth;
        rest.births = births;
        rest.since = since;
        rest.left = left;
        rest.statements = statements;
        rest.clearings = clearings;
        rest.marks = State.minus(marks, mark -> isName.test(mark.column()));
        rest.patches = patches.stream()
                .map(patch -> patch.less((column, _) -> isName.test(column)))
                .toList();
        return rest;
    }

    /** See {@link #ownBirth}. */
    public Value ownIdentity() {
        return identityOf(ownBirth());
    }

    private Value identityOf(Tau entry) {
        for (int i = 0; i < statements.size(); i++) {
            if (statements.get(i).claim().birth().equals(entry)) {
                return statements.get(i).claim().identity();
            }
        }
        return Rel.entryOfBirth(entry);
    }

    /** Whether the two are one row, perhaps under two keys. */
    public boolean isSameRow(Life other) {
        return birth.equals(other.birth) || identity().equals(other.identity());
    }

    /** Whether it may have edits that are stored under another key. */
    boolean mayHaveHadAnotherKey() {
        return isMoved() || gatheredFor().isSome();
    }

    boolean isMoved() {
        for (int i = 0; i < statements.size(); i++) {
            if (isMoved(statements.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** When it first came under this key. */
    Tau firstArrival() {
        return arrivals.size() > 0 ? arrivals.get(0) : since;
    }

    /** Of an edited ghost that several inserts have given: the births of those that gave it last. */
    Stamps lastOfSeveral() {
        return isLive() || isDeleted || isRekeyed || births.size() < 2 || (marks.isEmpty() && patches.isEmpty())
                ? Stamps.NONE
                : statements.stream()
                        .map(Statement::claim)
                        .filter(support -> support.birth().isSome())
                        .map(support -> Stamps.of(support.birth()))
                        .reduce(Stamps.NONE, Stamps::with);
    }

    /** When it last left, up to this time; or 0. */
    Tau leftBy(Tau time) {
        return left.isAtMost(time) ? left : departures.only(time::isAtLeast).last();
    }

    /** An own row that has come back may have done so from another key, by an undo. */
    boolean isMoved(Statement support) {
        return support.claim().is(Claim.MOVED)
                || isBackFromACorrectedKey
                || (support.isOwn() && (arrivals.size() > 0 || mayHaveRejoined));
    }

    /** Only then does it matter to a child which of the counted statements is its own. A name is never in dispute. */
    boolean isDisputed(Rel rel) {
        for (Statement one : statements) {
            for (int c = 0; one.members().size() > 0 && c < one.claim().cells().length; c++) {
                for (int i = 0;
                        rel.inheritors[c].length > 0
                                && one.claim().cell(c) instanceof Cell mine
                                && i < statements.size();
                        i++) {
                    if (statements.get(i).claim().cell(c) instanceof Cell theirs
                            && (theirs.route().isCopy || !theirs.value().equals(mine.value()))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** A ghost that has only the values which its supports have brought after this time, but for its name. Null if there are none. */
    @Nullable
    Life asHeardAfter(Tau time, Rel rel) {
        Life heard = new Life();
        heard.birth = birth;
        heard.since = since;
        heard.left = left;
        heard.statements = statements;
        heard.patches = statements.stream()
                .map(statement -> statement.claim().after(time, column -> !rel.isName(column)))
                .filter(patch -> Arrays.stream(patch.cells()).anyMatch(Objects::nonNull))
                .toList();
        return heard.patches.isEmpty() ? null : heard;
    }

    /** Whether no rule can tell the two apart. */
    boolean looksLike(Life other, Rel rel, boolean[] isRead) {
        if (!birth.equals(other.birth)
                || !since.equals(other.since)
                || !left.equals(other.left)
                || !arrivals.equals(other.arrivals)
                || !departures.equals(other.departures)
                || isDeleted != other.isDeleted
                || !deletedAt.equals(other.deletedAt)
                || isDead != other.isDead
                || !clearings.equals(other.clearings)
                || !endedRows.equals(other.endedRows)
                || isHidden != other.isHidden
                || (rel.naming == null
                        && rel.key.length == 1
                        && rel.mayBeUnknown[rel.key[0]]
                        && isEdited() != other.isEdited())
                || isRekeyed != other.isRekeyed
                || mayHaveRejoined != other.mayHaveRejoined
                || isBackFromACorrectedKey != other.isBackFromACorrectedKey
                || (isRekeyed
                        && !(patches.equals(other.patches)
                                && marks.equals(other.marks)
                                && statements.equals(other.statements)))
                || statements.size() != other.statements.size()
                || !homes.equals(other.homes)
                || !route.equals(other.route)) {
            return false;
        }
        for (int i = 0; i < statements.size(); i++) {
            Statement mine = statements.get(i);
            Statement theirs = other.statements.get(i);
            if (!mine.equals(theirs)
                    && !(mine.claim().hasSupportOf(theirs.claim())
                            && readsAlike(
                                    mine.claim(),
                                    theirs.claim(),
                                    mine.claim().latest().isNone() ? rel.isRead : isRead)
                            && haveLikeMembers(mine, theirs, rel))) {
                return false;
            }
        }
        return (isLive() || (births.equals(other.births) && rel.isListedByBirth(this) == rel.isListedByBirth(other)))
                && edits(isRead).equals(other.edits(isRead))
                && isDisputed(rel) == other.isDisputed(rel);
    }

    /** A rule asks whether there are any, which is the last unless the row is a parent, and in a dispute who they are. */
    private boolean haveLikeMembers(Statement mine, Statement theirs, Rel rel) {
        Stamps these = mine.members();
        Stamps those = theirs.members();
        return these.equals(those)
                || (these.size() > 0
                        && those.size() > 0
                        && (rel.isParent
                                || mine.claim().is(Claim.DEDUCED)
                                || these.last().equals(those.last()))
                        && !isDisputed(rel));
    }

    private static boolean readsAlike(Claim one, Claim other, boolean[] isRead) {
        for (int c = 0; c < isRead.length; c++) {
            if (isRead[c] && !Objects.equals(one.cell(c), other.cell(c))) {
                return false;
            }
        }
        return true;
    }

    private List<Cell> edits(boolean[] isRead) {
        if (patches.isEmpty() && marks.isEmpty()) {
            return List.of();
        }
        List<Cell> cells = new ArrayList<>();
        for (int i = 0; i < patches.size(); i++) {
            for (int c = 0; c < isRead.length; c++) {
                if (isRead[c] && patches.get(i).cell(c) != null) {
                    cells.add(patches.get(i).cell(c));
                }
            }
        }
        for (int i = 0; i < marks.size(); i++) {
            if (isRead[marks.get(i).column()]) {
                cells.add(marks.get(i).cell());
            }
        }
        return cells;
    }

    void write(Encoder out, Tau txn) {
        out.taus(births.stream().toArray(Tau[]::new)).tau(left).flag(isDead);
        out.taus(arrivals.stream().toArray(Tau[]::new)).taus(departures.stream().toArray(Tau[]::new));
        new Claim(birth, Cell.bare(Value.NULL, Tau.NONE, route), homes, since, 0, 0, Tau.NONE, new Cell[0])
                .write(out, txn);
        out.list(statements, statement -> statement.write(out, txn));
    }

    static Life read(Decoder in, Tau txn) {
        Life life = new Life();
        life.births = new Stamps(in.taus());
        life.left = in.tau();
        life.isDead = in.flag();
        life.arrivals = new Stamps(in.taus());
        life.departures = new Stamps(in.taus());
        Claim start = Claim.read(in, txn);
        life.birth = start.birth();
        life.homes = start.homes();
        life.route = start.route();
        life.since = start.latest();
        life.statements = in.list(() -> Statement.read(in, txn));
        return life;
    }

    public boolean editsKeyOf(Rel rel) {
        boolean editsKey = false;
        for (int i = 0; i < marks.size(); i++) {
            editsKey |= rel.keyPlace[marks.get(i).column()] >= 0;
        }
        for (int i = 0; i < patches.size(); i++) {
            for (int column : rel.key) {
                editsKey |= patches.get(i).cell(column) != null;
            }
        }
        return editsKey;
    }

    /** Whether somebody has updated it here, or corrected it anywhere. */
    boolean isEdited() {
        return !marks.isEmpty()
                || patches.stream().anyMatch(Life::corrects)
                || statements.stream().anyMatch(support -> corrects(support.claim()));
    }

    private static boolean corrects(Claim claim) {
        for (Cell cell : claim.cells()) {
            if (cell != null && cell.isCorrection()) {
                return true;
            }
        }
        return false;
    }

    public Tau birth() {
        return birth;
    }

    public Stamps births() {
        return births;
    }

    public boolean isDeleted() {
        return isDeleted;
    }

    public boolean isRekeyed() {
        return isRekeyed;
    }

    public boolean isHidden() {
        return isHidden;
    }

    public Tau left() {
        return left;
    }

    public List<Mark> marks() {
        return marks;
    }

    public List<Claim> patches() {
        return patches;
    }

    public Tau since() {
        return since;
    }

    public List<Statement> statements() {
        return statements;
    }
}
