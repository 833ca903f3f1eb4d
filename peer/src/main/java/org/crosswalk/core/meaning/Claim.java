package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What one source says of a row. The machinery only compares, subtracts and stores claims.
 *
 * @param birth the insert that the row goes back to: its stamp, with a number in the place of the round. 0 if its member says that
 * @param support of its existence; null for a patch, which gives only cells
 * @param latest the last insert that said something new of it, or 0 if it is gathered. In an own edit: since when its author saw the row
 * @param depth 0 for an own insert
 * @param member of a counted claim: the birth of the row that repeats it, or 0. Claims that differ only in this are counted together
 * @param cells by column; null where nothing is said
 */
public record Claim(
        Tau birth,
        @Nullable Cell support,
        List<Home> homes,
        Tau latest,
        int depth,
        int flags,
        Tau member,
        Cell[] cells) {
    /** The row has had another key, and takes the edits that were made under that. */
    public static final int MOVED = 1;
    /** A patch for a row that has left. No reader sees it. */
    public static final int LATE = 2;
    /** It only says which UNIQUE values the placeholder in its key stands for. */
    static final int NAME = 4;
    /** Its source has left and is there only for a child, or rests on another insert than its birth. It does not end with that birth. */
    public static final int LINGERS = 8;
    /** In a change: it is of a patch, and so counts also without its start. */
    public static final int OF_PATCH = 16;
    /** In an own delete: the row has only moved, so nothing is to be deleted elsewhere. */
    public static final int STAYS_HERE = 32;
    /** In a support: its anchor only refers to the row, or is a copy of such a mention, and so means whoever has that key now. */
    static final int MENTION = 32;
    /** It is a {@link Deduction}. */
    static final int DEDUCED = 64;
    /** A derived row gives it under its {@link CorrectedKey}. Its first home is where that row is stored. */
    public static final int REKEYED = 128;
    /** As its receiver keeps it: its row has left this key to another. It counts only while no other support does. */
    static final int DISPLACED = 256;
    /** In an own delete: its author saw only the own row, so one that another peer has entered under that key stays. */
    public static final int OWN_ROW_ALONE = 512;
    /** Beside that flag: the row goes on under another key. Children that its author has not seen do not keep it under this one. */
    public static final int RENAMED = 16384;
    /** In a patch: it is a {@link KeptCorrection}. */
    public static final int KEPT = 1024;
    /** In a patch: it has the present names of its row's parents. See {@link Referents}. */
    public static final int FOLLOWS = 8192;

    /** In a binding: it has only looked up a name that was claimed for the first time. It is never held, since whoever claims that name next would find the same. */
    static final int LOOKED_UP = 4096;
    /** In an empty patch: readers still saw its row, whose end was held, when this edition came. So its new mappings give that row with this flag, and end it. */
    public static final int STILL_SEEN = 2048;
    /** In an empty patch for a row that has left: it goes on under another key, where its late corrections count. */
    static final int GOES_ON = 65536;
    /** In a support: a relay keeps it beyond the end of its visit, and hears no more of its row. See {@link KeptGuard}. */
    static final int KEPT_COPY = 32768;
    /** Beside {@link #FOLLOWS}, and in the support that such a patch gives: its row cannot take a corrected key. See {@link TakenKeys}. */
    static final int KEPT_BACK = 131072;

    /** The value of a support whose row inherits no children from one that its transaction ends. A transaction that keeps such children only replaces their parent. */
    public static final Value NEWCOMER = new Value.Text("N");
    /** That of the support of any other insert. For these two, formats 15 and 16 wrote "n" and "", and earlier ones false and true. */
    public static final Value ENTERED = new Value.Text("E");

    private static final List<Value> NEWCOMERS = List.of(NEWCOMER, new Value.Text("n"), new Value.Bool(false));

    public static final Claim NOTHING = patch(Tau.NONE, 0, new Cell[0]);

    public static Claim patch(Tau birth, int flags, Cell[] cells) {
        return new Claim(birth, null, List.of(), Tau.NONE, 0, flags, Tau.NONE, cells);
    }

    /** A claim does not know the columns that its table has gained since. */
    public @Nullable Cell cell(int column) {
        return column < cells.length ? cells[column] : null;
    }

    /** Only to be asked if it {@link #exists}. */
    @Override
    public Cell support() {
        return requireNonNull(support);
    }

    public boolean exists() {
        return support != null;
    }

    /**
     * Who the row is under all its keys, as an entry of {@link Rel#byBirth}. A peer that gives another's row a new key enters one with a birth
     * of its own, whose support has the first one's identity as its value.
     */
    public Value identity() {
        return support != null && support.content() instanceof Value.Int taken
                ? taken
                : Rel.entryOfBirth(gatheredFor().isSome() ? gatheredFor() : birth);
    }

    /** Of a gathered row or a copy of one: the birth of the parent that its members name, or 0. */
    public Tau gatheredFor() {
        return support != null && support.content() instanceof Value.Null && !is(STILL_SEEN) ? support.saw() : Tau.NONE;
    }

    /** Whether its insert has only given another peer's row a new key. */
    public boolean isTakenOver() {
        return gatheredFor().isNone() && !identity().equals(Rel.entryOfBirth(birth));
    }

    boolean isNewcomer() {
        return NEWCOMERS.contains(support().value());
    }

    /** Whether it goes back to an insert of format 15 or later. An earlier one must keep the id that it had then, since logged edits name it by that. */
    boolean isEnteredSinceFormat15() {
        return support().value() instanceof Value.Text;
    }

    /** The same for format 17. */
    boolean isEnteredSinceFormat17() {
        return support().value().equals(ENTERED) || support().value().equals(NEWCOMER);
    }

    /** The transaction that entered the row. */
    public Tau root() {
        return support != null ? support.author() : birth.txn();
    }

    /** As {@link #latest}, but a new key that only renames an own row is no news. */
    Tau entered() {
        return depth == 0 && support != null && support.saw().isSome() ? support.saw() : latest;
    }

    /** A patch has the empty one. */
    public Route route() {
        return support != null ? support.route() : Route.EMPTY;
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** The other transactions with which its values are held, and its key if it has had another. */
    public Stamps needs(Tau but) {
        Stamps needs = support != null && (is(MOVED) || support.needs().size() > 1) ? support.needs() : Stamps.NONE;
        for (int c = 0; isForReaders() && c < cells.length; c++) {
            for (Cell cell = cells[c]; cell != null; cell = cell.next()) {
                needs = needs.with(cell.needs());
            }
        }
        return !needs.has(but) ? needs : needs.size() == 1 ? Stamps.NONE : needs.only(need -> !need.equals(but));
    }

    /**
     * The transaction with which an event of this claim is held. An edition is not held as a whole: what it brings goes with the last
     * that wrote it, and what it takes back with a stamp of its own for each such transaction.
     */
    public Tau heldWith(Tau tau, boolean ends) {
        if (!tau.isEdition()) {
            return tau.txn();
        } else if (ends && is(STILL_SEEN)) {
            return support().saw();
        }
        Tau last = Tau.max(root(), member.txn());
        for (Cell cell : cells) {
            last = cell == null ? last : Tau.max(last, cell.author());
        }
        return last.isBefore(Tau.stamp(2, 0)) ? tau.txn() : ends ? Tau.stamp(last.clock(), Tau.EDITIONS) : last;
    }

    /**
     * A start or a change in parts: one for the row's insert, and a change for each later writer of its cells. An edition gives them apart, so
     * that a hold of one update hides only its own values.
     */
    public SortedMap<Tau, Claim> byWriter(Tau insert) {
        SortedMap<Tau, Claim> parts = new TreeMap<>(Map.of(insert, withCells(new Cell[cells.length])));
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] != null) {
                parts.computeIfAbsent(Tau.max(insert, cells[c].author()), _ -> patch(birth, 0, new Cell[cells.length]))
                                .cells[c] =
                        cells[c];
            }
        }
        return parts;
    }

    /** At least the transactions whose new names for its parents it has followed. */
    public Stamps parentsNewNames() {
        Stamps names = Stamps.NONE;
        for (Cell cell : cells) {
            names = cell != null && cell.namesItsParent() ? names.with(cell.needs()) : names;
        }
        return names;
    }

    /** The transactions after its first insert that have given its row this key. */
    public Stamps movers() {
        return support != null && is(MOVED)
                ? support.needs().only(edit -> birth.isBefore(edit) || (isTakenOver() && edit.isOfSameTxn(birth)))
                : Stamps.NONE;
    }

    /** A support's end is to be held with this transaction, if there is one. */
    Claim endedBy(Tau txn) {
        return txn.isNone() || !exists()
                ? this
                : new Claim(birth, support().seeingOnly(txn), homes, latest, depth, flags | STILL_SEEN, member, cells);
    }

    /** Whether an event of this claim is hidden when its transaction is held. */
    public boolean canBeHeld() {
        return !is(LOOKED_UP);
    }

    /** Whether readers can see what it gives. */
    public boolean isForReaders() {
        return !is(NAME);
    }

    /** The body of this claim's end. It keeps the route, for notices, and the root only if that was deleted. */
    public Claim ended(boolean isDeleted) {
        return !exists()
                ? NOTHING
                : new Claim(
                        isDeleted ? birth : Tau.NONE,
                        isDeleted ? support().referringTo(Stamps.NONE) : Cell.bare(Value.NULL, Tau.NONE, route()),
                        List.of(),
                        Tau.NONE,
                        0,
                        0,
                        Tau.NONE,
                        NOTHING.cells);
    }

    /** The body of this support's end, if its row goes on under another key. */
    Claim movedAway() {
        return new Claim(Tau.NONE, ended(false).support, List.of(), Tau.NONE, 0, MOVED, Tau.NONE, NOTHING.cells);
    }

    /** The cells that differ, and the support if that does. Both have one birth, and both or neither exist. */
    public Claim changeTo(Claim next) {
        Cell[] changed = new Cell[next.cells.length];
        for (int c = 0; c < changed.length; c++) {
            if (!Objects.equals(cell(c), next.cells[c])) {
                changed[c] = next.cells[c] == null ? Cell.GONE : next.cells[c];
            }
        }
        return !exists()
                ? patch(birth, next.flags | OF_PATCH, changed)
                : hasSupportOf(next) ? patch(birth, 0, changed) : next.withCells(changed);
    }

    Claim with(Claim change) {
        Cell[] next = Arrays.copyOf(cells, change.cells.length);
        for (int c = 0; c < next.length; c++) {
            if (change.cells[c] != null) {
                next[c] = change.cells[c].equals(Cell.GONE) ? null : change.cells[c];
            }
        }
        return change.is(OF_PATCH)
                ? patch(change.birth, change.flags & ~OF_PATCH, next)
                : (change.exists() ? change : this).withCells(next);
    }

    /** A patch of its values in some columns that are later than this time. */
    Claim after(Tau time, IntPredicate columns) {
        return patch(Tau.NONE, 0, cells).less((column, cell) -> cell.age().isAtMost(time) || !columns.test(column));
    }

    /** Without some cells, which are tested with their columns. */
    Claim less(BiPredicate<Integer, Cell> goes) {
        Cell[] left = new Cell[cells.length];
        for (int c = 0; c < left.length; c++) {
            left[c] = cells[c] == null || goes.test(c, cells[c]) ? null : cells[c];
        }
        return withCells(left);
    }

    /** The same for each value in a cell. */
    Claim withoutValues(BiPredicate<Integer, Cell> goes) {
        Cell[] left = new Cell[cells.length];
        Arrays.setAll(left, column -> {
            List<Cell> staying = Stream.iterate(cells[column], Objects::nonNull, Cell::next)
                    .filter(cell -> !goes.test(column, cell))
                    .toList();
            return staying.isEmpty() ? null : Cell.chain(staying);
        });
        return withCells(left);
    }

    /** With what the author of its corrections knew: see {@link Cell#entries} and {@link Cell#heard}. */
    public Claim knowing(Stamps entries, Tau heard) {
        return mapped(cell ->
                cell.verb() == Cell.Verb.CORRECTION ? cell.meantFor(entries).havingHeard(heard) : cell);
    }

    /** With its support standing for these further entries. */
    Claim standingFor(Stamps entries) {
        return entries.equals(support().entries())
                ? this
                : new Claim(birth, support().meantFor(entries), homes, latest, depth, flags, member, cells);
    }

    public Claim withCells(Cell[] others) {
        return new Claim(birth, support, homes, latest, depth, flags, member, others);
    }

    /** With the births of the rows that its references are written for, by column. A last entry may have those of a flat exam's student. */
    public Claim referringTo(Rel rel, Stamps[] parents) {
        Cell[] noted = cells.clone();
        for (int c = 0; c < noted.length; c++) {
            if (noted[c] != null && parents[c].size() > 0) {
                noted[c] = noted[c].referringTo(parents[c]);
            }
        }
        List<Stamps> ofKey =
                Arrays.stream(rel.key).mapToObj(column -> parents[column]).toList();
        if (parents.length > rel.width && parents[rel.width].size() > 0) {
            ofKey = State.plus(ofKey, parents[rel.width]);
        }
        Cell exists = support != null && ofKey.stream().anyMatch(parent -> parent.size() > 0)
                ? support.referringTo(ofKey)
                : support;
        return new Claim(birth, exists, homes, latest, depth, flags, member, noted);
    }

    Claim flagged(int flag) {
        return new Claim(birth, support, homes, latest, depth, flags | flag, member, cells);
    }

    public Claim withMember(Tau other) {
        return other.equals(member) ? this : new Claim(birth, support, homes, latest, depth, flags, other, cells);
    }

    /** A counted claim, as if this member alone had said it. */
    Claim datedBy(Tau by) {
        Tau stamp = by.txn();
        Cell[] dated = new Cell[cells.length];
        for (int c = 0; c < dated.length; c++) {
            dated[c] = cells[c] == null ? null : cells[c].redated(stamp.ageless(), stamp);
        }
        return new Claim(
                birth,
                support != null ? support.redated(stamp.ageless(), stamp) : null,
                homes,
                latest,
                depth,
                flags,
                by,
                dated);
    }

    boolean hasSupportOf(Claim other) {
        return birth.equals(other.birth)
                && latest.equals(other.latest)
                && depth == other.depth
                && flags == other.flags
                && Objects.equals(support, other.support)
                && homes.equals(other.homes);
    }

    public Encoder write(Encoder out, Tau txn) {
        new Packing(txn).write(out, this);
        return out;
    }

    public static Claim read(Decoder in, Tau txn) {
        return new Packing(txn).readClaim(in);
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Claim c
                        && member.equals(c.member)
                        && hasSupportOf(c)
                        && Arrays.equals(cells, c.cells));
    }

    @Override
    public int hashCode() {
        return ((Arrays.hashCode(cells) * 31 + Objects.hashCode(support)) * 31 + homes.hashCode()) * 31
                + Long.hashCode(birth.hash() + member.hash() + latest.hash() + flags);
    }

    @Override
    public String toString() {
        return birth + " " + support + " " + homes + "/" + flags + "/" + depth + Arrays.toString(cells);
    }

    /** With its support and each of its cells changed. */
    Claim mapped(UnaryOperator<Cell> change) {
        Cell[] changed = new Cell[cells.length];
        for (int c = 0; c < changed.length; c++) {
            changed[c] = cells[c] == null ? null : change.apply(cells[c]);
        }
        return new Claim(
                birth, support == null ? null : change.apply(support), homes, latest, depth, flags, member, changed);
    }
}
